# A claim that returned "no job" took one later, and its replay had no mark
Area: locks

**Found by** two independent model testers. Workers repeated `/v1/claim` on a second node while the first was paused, and got 204. The first attempts then took 100 of 100 jobs.
A plain claim did store its empty result, and replayed it as if the queue were still empty.

**Cause.** With a wait or a limit on attempts, one call makes several requests under its ID, so only a request that got a job stored its outcome.

**Fix.** The last request of a call is marked, and the leader stores its empty result too. The mark is left out of the payload's hash, so that every request of a repeated call finds that result.
An older leader would have ignored the mark and hashed it, and a retry would have met a conflict. So the mark sets a bit that an older node refuses, and the caller then repeats the request without it.
A replay is marked by `Error.IsReplay`, by the command's note, and by the header `Request-Id-Replay`.

**Cost.** A worker that kept one ID across empty waits must take a new one for each call. Under a leader below version 4, the old behaviour remains, and such a claim takes one more round trip.

**Tests.** `TestEmptyClaimIsStoredUnderItsRequestID`, `TestLateAttemptOfAnEmptyClaimTakesNoJob` and `TestOlderNodeServesAClaimOrAsksForAnUpgrade`.
