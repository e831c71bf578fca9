# Storage was reopened by path, unchecked
Area: storage

**Found by** independent model testers, with real mounts.

**How it showed.** A voter whose disk was unmounted for 4 s created a new replica on the bare mount point, and acknowledged into files that
the remount then hid: 20 of 20 writes were lost. A disk of another cluster that was mounted during the retries was served, or made every
healthy voter exit. After a remount the node held no lock, so a second program zeroed its live log. After a disk replacement the node worked
without `owner.json`, and could never start again.

**Cause.** The process locked the directory and checked its owner once, but reopened the log and the store by path, and created what was missing.

**Fix.**

- Each reopening reads the owner before it writes anything, and takes the lock again. Only the start of a process creates a data directory.
- A log or store directory that had files and is now empty is not created again either, because it may be a mount of its own.
- Every operation by path goes through `disk.PinnedFS`, which refuses it once the path leads to another directory.
- The directory itself is locked with `flock`, so a deleted `LOCK` admits nobody.
- A detached voter continues when the same inodes return, on any device. No message advises erasing data any more.

**Cost.** A new disk needs a restart, also on a follower or a leaf. Each operation by path costs one more `stat`; a sync costs nothing more.
The check and the operation are two system calls, so an unmount exactly between them can leave an empty directory on the mount point.

**Tests.** `internal/node/detach_linux_test.go`, `TestPinnedFSLeavesAnotherDirectoryAtItsPathAlone` and `TestNodesWithReplacedDataReturn`.
