# `undo` lost a job whose claim its caller could not read
Area: backup

**Found by** an independent model tester. A producer with a grant for only the queue undid its wrong put of a claimed job's key, after the claim had ended.
The command deleted the key and reported success.

**Cause.** A claim outside the caller's read grants looks like a plain delete, and counted as one.

**Fix.** Unless the caller may read every key, an earlier delete by another member makes the key `claim-unknown`. `undo` refuses, or counts it as skipped.
A member that may read every key then gets the job back.

**Rejected.** The leader could keep a superseded job after its claim, and turn the delete of `undo` into a put. Every delete would then need a lookup to free that job,
and `--dry-run` could not show the result.

**Left.** An ended claim that has left the log is not found. [A later fix](bug-undo-compacted-claim.md) refuses that too.
The caller's own claim under a narrowed read grant was [fixed later](bug-undo-after-narrowed-grant.md).

**Cost.** Such a caller must use `del` for an ordinary key that another member once deleted. It is also refused while the claim lasts, where its `undo` had worked.

**Test.** `TestUndoRefusesAKeyWhoseClaimMayBeUnreadable`.
