# A file system that reports no size counts as full
Area: storage

**Found by** an independent model tester. On ramfs, and on tmpfs with `size=0`, the first put was refused for space, and the retention was fixed at 1 MB.

**Cause.** There `statfs` succeeds with 0 blocks. Every caller took only an error for "not reported".

**Fix.** The store, the outbox, the survey of a recovery and the metrics now measure through `disk.GetUsage`, which turns 0 blocks into that error.

**Test.** `TestFileSystemThatReportsNoSizeIsNotFull`.
