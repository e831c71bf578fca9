# `wait` accepted a cut-off follower that lacked a lease
Area: operation

**Found by** an independent model tester. After a grant and a revocation, `wait` succeeded for a follower that had neither.

**Cause.** It compared only the log index and the version of the member list, which those writes do not raise.

**Fix.** Each check of a voter or follower ends with a linearizable read on that node.

**Cost.** Two more requests in each check. A named follower is not ready while it is cut off from the voters.

**Test.** `TestWaitDoesNotTrustTheLogIndexOfACutOffFollower`.
