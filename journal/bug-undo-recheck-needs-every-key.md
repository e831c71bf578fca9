# `undo` exited with 5 after a correct revert
Area: backup

**Found by** an independent model tester. On a compacted log, a member with a prefix grant undid the latest write. The key was deleted, and the command exited with 5.
A key that the selection had created and deleted also counted as reverted on each repetition.

**Cause.** The [search for an expiry](bug-undo-compacted-claim.md) during the command reads every key, and it ran although only `undo` had written since its plan.

**Fix.** The search is skipped if every log index since the plan is a write of `undo`. The delete of an absent key with no known claim is still sent, but not counted.

**Cost.** Such a member still gets exit code 5 if another client writes while the command runs, because it cannot rule out an expiry.

**Test.** `TestUndoLosesNoJobWhoseClaimHasLeftTheLog`.
