# The install of a snapshot deadlocked a node
Area: storage

**Found by** an independent model tester, with no fault. A leaf whose prefixes changed during `log read` reported "installing a snapshot" for good, and refused local reads.

**Cause.** A search of the log holds `engineMutex` for reading. To tell whether a missing index is still to be copied, it measured the disk, which takes that
lock again. An install that began to wait in between blocked the second call. The backfill's `ListGaps` had the same nesting, so no client was needed.

**Fix.** `ListGaps` and each round of retention measure the limit without the lock, and a search uses the latest result.

**Cost.** None. A search for a missing index no longer makes a system call.

**Test.** `TestGapQueriesDoNotDeadlockWithInstall` in `store`.
