# `undo` lost a job that its caller had claimed under an earlier grant
Area: backup

**Found by** an independent model tester. A worker claimed a job, lost its read grant for the claims, and undid a wrong put of the job's key. `undo` deleted the key and reported success.

**Cause.** The [check for an unreadable claim](bug-undo-unreadable-claim.md) assumed that the caller can read its own claims.

**Fix.** The caller's deletes count like those of any other member, so the key is `claim-unknown`. The member list does not tell when a grant changed.

**Cost.** A member that cannot read every key must use `del` for an ordinary key that it once deleted itself.

**Test.** `TestUndoRefusesAKeyWhoseClaimMayBeUnreadable`, whose last check had required the wrong assumption.
