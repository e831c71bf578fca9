# `undo` of a `schedule` kept the job, or queued a completed one again
Area: backup

**Found by** an independent model tester. `undo` exited with 0, left a job that had been scheduled by mistake, and put back one that a worker had completed.

**Cause.** A first change that is a put by the cluster counted as a job that existed before the selection. That holds after a claim, whose delete of the key comes first. A delayed job has no earlier event of its key.

**Fix.** For such keys, `undo` reads the selected changes of `peerlog-delayed/KEY`. If they create it, the job did not exist, and if they only change it, the job had the earlier value.
The error for a cancelled delay no longer advises an `undo` that has no event to revert.

**Cost.** One more read of the log. A member that may not read `peerlog-delayed/` cannot tell a delay from a claim, and keeps the job.

**Test.** `TestUndoRemovesOnlyTheJobsThatTheSelectionHasScheduled`.

**The first fix lost a job,** as an independent model tester showed. If the schedule had superseded a claimed job, `undo` deleted the key instead of restoring that job. A schedule records no such claim.
So `undo` now refuses the key, unless the whole earlier log has no claim of it. `TestUndoRevertsAScheduleDuringAndAfterItsDelay` shows that.
