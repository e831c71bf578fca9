# A claimed key on another lease lost its job
Area: locks

**Found by** an independent tester of the clients, by reading.

**Cause.** The claim record was deleted whenever its key left the lease. The end of the new lease then deleted the key and
returned no job.

**Fix.** The record moves to the new lease, and counts toward its size limit.

**Test.** `TestClaimMovesWithItsKeyToAnotherLease`.
