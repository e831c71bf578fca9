# `undo` silently kept a scheduled job
Area: backup

**Found by** an independent model tester. With `--writer` or `--index`, or during the delay, `undo` of a queue printed "reverted 0" and the job stayed. Its refusal of a schedule blamed an old node.

**Cause.** [The first fix](bug-undo-keeps-scheduled-job.md) began with the cluster's put of the job, and looked for a delay only if that put was selected. `--since` also began at the first event of the queue, which a schedule precedes.

**Fix.** `undo` first reads the selected changes under `peerlog-delayed/`, and counts each as a change of its job. It cancels a running delay, reverts a correction, and names a cancelled job.
A caller that cannot read those keys is refused if a job has arrived within the selection from a key that it cannot read.

**What is left.** Such a caller cannot learn of a running delay at all, or of who scheduled a job, without a wider grant. `undo` says so each time.

**Cost.** One more read of the selected log. A member that cannot read its queue's claims now needs `--skip-changed` after a job has returned.

**Tests.** `TestUndoOfOneWriterRemovesItsScheduledJobs`, `TestUndoRevertsAScheduleDuringAndAfterItsDelay` and `TestUndoNamesTheDelaysThatItCannotRead`.

**Two fixes met.** Once [a returned job could be queued beside a delay](bug-schedule-drops-claimed-job.md), `undo` kept a mistaken schedule, put the older job over the newer one, or cancelled the delay, as an independent model tester found.
It now leaves a key that only the cluster has put, and refuses a put that would cancel or replace a delayed job outside the selection. `TestUndoLosesNoJobThatWasScheduledDuringAClaim` shows that.
