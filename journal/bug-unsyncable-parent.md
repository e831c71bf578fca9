# A node needed to sync the parent of `data_dir`
Area: storage

**Found by** an independent model tester. A node did not start on a mount below a read-only root, or below a parent with the mode 0711.

**Cause.** Each start syncs the parent, in case an earlier one crashed just after it created the directory.

**Fix.** For a directory that exists, a parent that cannot be opened or does not support a sync is accepted. An I/O error still fails. It costs nothing.

**Test.** `TestExistingDirectoryNeedsNoSyncableParent`.
