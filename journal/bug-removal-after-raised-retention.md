# A raised retention lets a dead voter with the longest log be removed
Area: storage

**Fixed in part.** The case `removal_after_raised_retention` shows what remains.

**Found by** an independent model tester. The removal of the only voter with an old event was refused while it was down. After another voter got the same `retention_bytes`,
as the refusal advised, a backup omitted the event, and the removal was accepted with no `--force`. With default settings, the same followed the runbook's replacement
of the voter with the largest disk by an equal machine.

**Cause.** The record of a silent voter was compared with the current limits of the others. A limit stands for the copied entries only while their holder runs.

**Fix.** A voter's limit does not count if its log is below three quarters of the recorded limit (`Store.IsUnderfilled`). The leader asks for that with a new backfill message.
Backups, reads and the client's check get it from `uncopied_logs` in the status. That list is separate from `longer_logs`, so that one small log cannot outweigh a voter with a full one.
The refusal says that the voter must run while another copies its log.

**Tests.** `TestGuardProtectsAStoppedVoterAfterTheOthersGetItsRetention` and `TestUnderfilledVoterBlocksABackupOnlyIfNoOtherCoversTheSilentVoter`.
On real processes under 8,000 writes/s, a dead voter with an equal disk or retention was still replaced with no `--force`.

**Cost.** The removal of a silent voter takes up to one more round trip for each remaining voter.

**What remains.** A log that fills three quarters of the limit counts as complete. The margin covers the tolerance between disks, the budget that a backfill leaves, and a dropped segment;
a smaller one was not measured. The limit alone also counts for a voter of an earlier build, for one that does not answer the leader's second question within 1 s,
and, in backups and reads, for a new voter that has no record yet.
