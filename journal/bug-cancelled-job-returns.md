# A superseded job returned once its successor was gone
Area: locks

**Found by** an independent model tester, with no fault. A job was claimed, put again, and then deleted or expired. When the claim's lease ended,
the queue had the old value again.

**Cause.** A returning job gave way only to a key that existed, or to a newer claim. A put left no trace.

**Fix.** A put that creates the key marks its newest claim as superseded. A delete of that key under the claim's guard removes the mark, and `undo` sends one.

A second tester found that a producer with no grant for the claimed key then lost the job by `undo`, which could send no guard. So each write of `undo` also has
a marker, a compare that always holds, which does the same for all its deletes. Such a producer is [now refused](bug-undo-unreadable-claim.md).

**Rejected.** The put could simply delete the record of the newest claim. `undo` of a wrong put would then lose the job if its worker crashed afterwards.

**Left.** If `undo` [does not find the claim](bug-undo-loses-claimed-job.md), it does not revert a put that was already deleted. It also [revived a cancelled job](bug-undo-revives-cancelled-job.md).

**Cost.** Once a leader has seen a claim, each new key takes one more lookup in the key index. That was not measured.

**Tests.** `TestJobDoesNotReturnAfterItsSuccessorIsGone` in `internal/state/kv`, and `TestJobReturnsAfterTheUndoOfAPutDuringItsClaim` in `cmd/peerlog`.
