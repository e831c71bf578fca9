# `wait` never returned for a follower with a steady lag

**Found by** an independent model tester. A follower on a slow link lagged by over 5 s under steady writes. `wait` timed out long after it had every earlier write.

**Cause.** The fix for leases ended each check with a linearizable read, whose target moves with the writes.

**Fix.** `wait` takes a voter's Raft index at its start. A node that has applied that index needs no read.

**Test.** `TestWaitDoesNotTrustTheLogIndexOfACutOffFollower` checks both sides of that index, and `TestRaftIndexOfWaitIncludesTheGrantOfALease` its source.

**Open.** Another tester found that the index of a history which a forced recovery lost passes too, if the follower is cut off (`wait_for_lost_history`).
An attempt also required a staleness below the time since the start of `wait`. That fixed the case, but `wait` again timed out for the lagging follower, so it was dropped.
