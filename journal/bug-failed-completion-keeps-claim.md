# A failed `Complete` or `Retry` kept its job claimed for ever
Area: locks

**Found by** an independent model tester, with the manual's example and an outage of 2 s. The job was still claimed after four TTLs.

**Cause.** Both calls returned their error with the renewals of the claim's lease still running.

**Fix.** They stop the renewals of a lease that the claim owns. Its context lasts for the rest of the TTL, so the call can be repeated.

**Cost.** A worker that repeats the call for longer than the TTL loses the job to another.

**Test.** `TestJobReturnsAfterItsCompletionHasFailed`.
