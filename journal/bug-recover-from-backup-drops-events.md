# `recover --from` dropped events that a running node held
Area: backup

**Found by** an independent model tester.

**How it showed.** With a backup that had no events, the successor had none of the ten that a running follower held. The proposal did not say so.

**Cause.** The backup's holder recorded the whole log as held, so nothing was copied, and the command chose no history holder.

**Fix.** The survey asks each node whether it holds a log index that the backup lacks. Those whose log is a prefix of the backup's become history holders, and the backup's holder leaves the gaps open for them.
If such events are only on a node that must move its replica aside, the command names it and needs `--ignore-other-survivors`.

I first compared Raft indexes. A backup does not record where the entry after a gap begins, and the jump of an earlier succession looks like a gap too, so only the node can answer.
For the same reason the copied entries may overlap the backup's. A later backup counted those events twice, and now trims the overlap.

**Tests.** `TestRecoverFromABackupWithoutEventsKeepsThoseOfRunningNodes`, `TestHistoryHolderFillsTheGapOfABackup`.
