# `undo` revived a cancelled job
Area: backup

**Found by** the model that wrote [the marker of `undo`](bug-cancelled-job-returns.md). A put and a delete cancelled a claimed job. After the `undo` of a later put, the job returned.

**Cause.** The leader recorded that a job was superseded, but not by which put. So any `undo` of the key reinstated it.

**Fix.** The record has the log index of that put, and the marker has the first index of the selection. The job is reinstated only if the selection includes the put.
Once the claim has ended, the record is gone, and the log does not tell a cancellation from an earlier `undo`. The key is then `claim-unknown`, and `undo` refuses.

**Cost.** Eight bytes for each superseded job. After two wrong puts during one claim that has ended, the operator must put the job again by hand.

**Test.** `TestUndoRevivesNoCancelledJob`.
