# A raised retention lets a dead voter with the longest log be removed

**Open.** The case is `removal_after_raised_retention`.

**Found by** an independent model tester. The removal of the only voter with an old event was refused while it was down. After another voter got the same `retention_bytes`,
as the refusal advised, a backup omitted the event, and the removal was accepted with no `--force`.

**Cause.** The record of a silent voter is compared with the current limits of the others. A limit stands for the copied entries only while their holder runs.

**Done.** The refusal now says that the voter must run.

**Left to try.** No fix was built. A record could count as covered only if the other log has its entries or fills its limit. The leader would need each voter's log size, which no message has.
The margin for "fills" also needs measurements: retention drops whole segments, and a dead voter with an equal limit must not block every backup.
