# `undo` lost a claimed job, and reported success
Area: backup

**Found by** an independent model tester, with no fault. No release had it.

| Symptom | Cause | Fix |
|---|---|---|
| A claim was deleted by mistake, and its lease ended. `undo` said "reverted 1", but the job never returned. | The step deleted an absent key. | A leased key that a member deleted is `lease-bound` even after its lease. The error names the index that returns the job. A step that writes nothing counts as skipped. |
| `undo` deleted a live claim that the selected writes had made, or moved to another lease. | It looked only at the earlier lease. | A step that would delete a key of a live lease is `lease-bound`. |
| A job's key was put by mistake while it was claimed, so the end of the lease returned nothing. `undo` then deleted the key. | The key did not exist before the put. | `undo` finds the claim in the log. If its lease ended after the put, the key gets the job. If it is live, the delete compares it. |

The leader could have marked a superseded job by putting its key again. That was rejected, because the newer value is not reserved in the size of the revocation.

**Left.** The claim is not found if it has left the log, or if the job's key was deleted 8 more times before the selection.
A transaction that only deletes one key and creates a leased one [was taken for a claim](bug-undo-writes-foreign-value.md).

**Cost.** To delete a key, `undo` has the node read its whole log. It no longer reverts the creation of a leased key; `del` does that.
Every revocation of a lease with a claim has the writer `(cluster)`.

**Tests.** `TestUndoRefusesADeletedClaimWhoseLeaseHasEnded`, `TestUndoDeletesNoLiveClaim`, `TestUndoOfAPutRestoresTheJobThatItSuperseded`
and `TestUndoFailsIfAClaimEndsAfterThePlan`.
