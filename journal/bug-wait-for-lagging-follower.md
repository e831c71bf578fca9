# `wait` never returned for a follower with a steady lag

**Found by** an independent model tester. A follower on a slow link lagged by over 5 s under steady writes. `wait` timed out long after it had every earlier write.

**Cause.** The fix for leases ended each check with a linearizable read, whose target moves with the writes.

**Fix.** `wait` takes a voter's Raft index at its start. A node that has applied that index needs no read.

**Test.** `TestWaitDoesNotTrustTheLogIndexOfACutOffFollower` checks both sides of that index.
