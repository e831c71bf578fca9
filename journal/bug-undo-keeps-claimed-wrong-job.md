# `undo` reported success for a wrong job that then returned
Area: backup

**Found by** an independent model tester. A wrong job was put and claimed. `undo --from-index` printed "reverted 0, skipped 0", and the job returned when the lease ended. It also returned after the undo of a second wrong put.

**Cause.** A claim within the selection counted as a plain delete.

**Fix.** The selected deletes of a created key are checked for a claim too. If it is live or may be unreadable, the key is `claim-unknown`, so `undo` refuses or counts it as skipped.

**Cost.** Each such delete takes one request for each read prefix. `undo` also refuses if a later put has already cancelled the job.

**Test.** `TestUndoRefusesAPutThatALiveClaimHolds`.
