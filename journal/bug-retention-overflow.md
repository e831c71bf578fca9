# A huge `retention_bytes` disabled log holds
Area: storage

**Found by** an independent model tester. With `retention_bytes` near the largest integer, retention removed the log that a snapshot held.

**Cause.** The sum of the limit and the hold's allowance overflowed.

**Fix.** The allowance is bounded before it is added. It costs nothing.

**Test.** `TestLargestRetentionStillHonorsHolds`.
