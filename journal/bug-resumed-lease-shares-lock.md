# Two processes on one lease held one lock with one token
Area: locks

**Found by** an independent model tester that built a dispatch system on the Go client. Both guarded writes applied, and the older process's `Unlock`
freed the newer one's lock.

**Cause.** A second `Lock` with the same lease counted as a retry of the first.

**Fix.** It deletes the key and joins the end of the queue with a new token. See [locks](locks.md#one-holder-and-never-none-for-ever).

**Cost.** That takes three commits, and a resumed lease loses its position.

**Tests.** `TestSecondHandleOfALeaseReplacesTheLock` and `TestReplacementTakesANewToken`.
