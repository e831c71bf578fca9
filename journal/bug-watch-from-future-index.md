# A watch from a future index reported false progress
Area: clients

**Found by** an independent model tester that built a dispatch system on the Go client. At log index 9, a watch from 1,000,000 reported index 999,999
and skipped every new event.

**Cause.** Progress was reported up to the start index, and nothing validated that index.

**Fix.** A start beyond the cluster's next index fails with `ErrFutureIndex`, and no progress precedes the start.

**Cost.** A native watch can no longer wait for a later index. The fix also caused [a smaller bug](bug-first-batch-had-events.md).

**Tests.** `TestWatchFromFutureIndexFails` and `TestFutureWatchReportsNoFalseProgress`.
