# A follower that restarted missed a claim that it had answered
Area: locks

**Found by** the author of [an earlier fix](bug-job-writes-not-visible.md), by reading. A simulated follower with a slow disk then showed it: after a power cut, its local read lacked the claimed key.

**Cause.** A follower or leaf answered a claim after 250 ms without having applied it, and made its later reads wait. That promise was only in memory.

**Fix.** A claim waits for the node's copy like every other write. The node renews the claim's lease during a wait above 250 ms, and once more before it answers, so the wait uses none of the TTL.
A file with the promise would have kept the quick answer, but a truck that lost its link just then would have had no offline reads.

**Cost.** A claim takes as long as the node lags. If the node cannot apply it, the outcome is unknown, and the job returns after the TTL unless the worker repeats the call.

**Tests.** `TestRestartedFollowerReadsTheClaimThatItHasAnswered`, and `TestClaimOnASlowFollowerKeepsItsTTL`, which guards the wait.
