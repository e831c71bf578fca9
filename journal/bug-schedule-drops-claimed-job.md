# A schedule of a claimed job's key dropped that job
Area: locks

**Found by** an independent model tester. A worker claimed a recurring job, scheduled its next run under the same key, and crashed. The claimed job never returned, although nothing had put its key.

**Cause.** A key has one record of its latest claim, and a delay is stored as a claim, so it replaced the worker's.

**Fix.** From cluster version 4 on, such a delay has a record of its own. The claimed job returns and can be retried until the delay ends, which counts as a put of the key.
A refusal of the schedule was simpler, but would have broken every worker with a recurring job.

**Cost.** One more lookup for each new key, once the cluster has had a claim. `undo` of a put that has cancelled such a delay does not always restore the delayed job.

**Tests.** `TestClaimedJobReturnsWhileTheNextOneIsDelayed`, and `TestNextJobSupersedesAClaimThatOutlastsItsDelay`, which guards the old behaviour at the end of the delay.
