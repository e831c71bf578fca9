# After a succession, the outbox listed a rejected write twice, and a dismissed one again
Area: clients

**Found by** an independent model tester. Two queued writes failed their compares, and one was dismissed. A succession lost their uploads, and both were then listed as lost.

**Cause.** The leaf listed every position above the mark. A dismissal leaves no record, and [the first ranges](bug-restore-drops-uploaded-write.md) omitted only the rejections at the ends of an epoch.

**Fix.** Each rejection ends a range, so the ranges have only writes that had applied. A write that is still listed is skipped in any case.

**Cost.** Up to 512 ranges, or about 8 KB, in the progress file. Beyond that the oldest are merged, which can list a dismissed write again but hides no loss.

**Test.** `TestSuccessionListsNoRejectedWriteAgain`.
