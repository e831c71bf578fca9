# After a restore, `undo` refused the only backup
Area: backup

**Found by** an independent model tester. A restored key was deleted, and its value left the history. `undo` asked for a backup at a log index
that none had, and refused the restored backup as that of another cluster.

**Cause.** A restore keeps no older puts, and the new cluster did not record which backup it came from.

**Fix.** Four bytes of the new cluster's ID are a digest of the old ID, the restored log index and the first new one. `undo` accepts a
backup that matches it, if the log reaches back to that first index. Any other backup of the old cluster could hold other values, and is refused.

**Cost.** The IDs of two restores of one backup with the same `--log-index` and members differ in 32 random bits instead of 64.
A cluster that was restored from a node, or by an earlier build, still needs a new backup, which the runbook now takes.

**Test.** `TestUndoAcceptsOnlyTheFoundingBackupOfTheOldCluster`.
