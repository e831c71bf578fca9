# Lock waiters took quadratic time
Area: locks

**Found by** an independent model tester. 10,000 waiters stopped writes for 8.6 s and caused two elections.

**Cause.** Each waiter scanned the whole queue inside its write.

**Fix.** An index by creation order finds the predecessor. See [fewer-round-trips](fewer-round-trips.md).

**Cost.** The memory of that index.

**Test.** `TestJoinOfALongQueueCostsNoMoreThanOfAShortOne`.
