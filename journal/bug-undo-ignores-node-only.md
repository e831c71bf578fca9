# `undo` with `node_only` lost a job
Area: backup

**Found by** an independent model tester. With `node` and `node_only` in the configuration or the environment, `undo` read a follower whose log lacked the claim. It deleted the job's key and reported success.

**Cause.** The [check for an incomplete log](bug-undo-on-new-follower.md) tested the flag `--node`, and not the setting that the flag changes.

**Fix.** It tests the setting.

**Cost.** Once the log is compacted, the creation of a key must be undone without `node_only`.

**Test.** `TestUndoNeedsABackupForAValueOlderThanTheLog`.
