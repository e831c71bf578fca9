# Observe skipped leaders after an expiry
Area: locks

**Found by** an independent model tester. On a leaf that was offline beyond the retention, etcd's `Observe` reported the first and the last of four leaders, with no error.

**Cause.** After a compaction error it read the current leader, as a waiter for a lock may.

**Fix.** It takes a range that its node lacks from the voters, and ends as compacted if they lack it too.

**Cost.** The client must observe again after such an outage, and after a succession.

**Test.** `TestObserveFailsInsteadOfSkippingExpiredLeaders`.
