# A guarded delete in a nested transaction cancelled the claimed job
Area: locks

**Found by** an independent model tester. A consumer withdrew a put of a job's key under the claim's guard, and the job did not return. The same transaction worked at the top level.

**Cause.** `reinstateClaims` examined only the `Then` of the top level, and only deletes of one key. Every conditional effect of a consumer is nested.

**Fix.** It walks the branches that ran, with the guards that held around them. For the delete of a range, it looks up the jobs of those guards.

**Cost.** A guarded delete of a range reads each guarded key.

**Test.** `TestDeleteUnderAnEnclosingGuardLetsTheClaimedJobReturn`.
