# A job above 4 MB could be claimed, but not retried
Area: locks

**Found by** an independent model reviewer. The retry got the error about a transaction's budget for reads.

**Cause.** A retry reads the value twice, from the claimed key and from the claim's record, and the budget is 8 MB.

**Fix.** The read of a record that moves to another lease is exempt. It is written again, so the limits on changes bound it.

**Cost.** None.

**Test.** `TestLargeJobCanBeRetried`.
