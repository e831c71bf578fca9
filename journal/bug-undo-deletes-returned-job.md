# `undo` or a plain put lost a claimed job
Area: backup

**Found by** two independent model testers, with no fault.

| Symptom | Cause | Fix |
|---|---|---|
| After a put with no lease on a claimed key, the job never returned, and its guard stayed valid. If `undo` attached the key again, the end of the lease deleted the job. | The put detached the key, which deleted the claim's record. | Such a put keeps the lease, as it does for a lock's key. |
| `undo` deleted a job whose claim had ended among the selected writes. | It took the job's return for its creation. | A put by the cluster is the state to return to, and is not reverted. |

A revocation that returns a job has the same events as `Claim.Complete` with a result, so the events alone could not identify it.

**Cost.** A revocation that returns a job now has the writer `(cluster)`, so the log does not name the member that revoked.
A put with no lease on a leased key reads one more system key.

**Test.** `TestUndoKeepsClaimedJobs`.
