# `wait --timeout` blamed a ready follower
Area: operation

**Found by** an independent model tester. A named leaf was ready and then went offline. The command timed out and named a follower that was ready.

**Cause.** The optional wait for the leaf's report used up the timeout before the last check.

**Fix.** That wait takes at most half of the remaining time, which costs nothing.

**Test.** `TestWaitForReportsLeavesTimeForTheLastCheck`.
