# `undo --node` on a new follower lost a job
Area: backup

**Found by** an independent model tester. The follower had joined after the claim, which the voters still had in their logs. `undo` deleted the job's key and reported success.

**Cause.** The search for a claim skipped the part of the log that the node lacked.

**Fix.** With `--node`, such a gap ends the command before it writes.

**Cost.** Once the log is compacted, the creation of a key must be undone without `--node`.

**Test.** `TestUndoNeedsABackupForAValueOlderThanTheLog`.
