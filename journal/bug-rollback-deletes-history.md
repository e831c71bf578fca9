# A rollback deleted appended events for good
Area: storage

**Found by** an independent tester of the operator's tools. Under `hold_cluster_version`, each voter returned once by a snapshot. After the documented rollback,
and also after a second upgrade, 0 of 20 events remained.

**Cause.** An install kept the old log as history under its old file names. The first release deletes every `.segment` file below the live log at its start.

**Fix.** Once the reset is committed, those files get the suffix `.history`, which the first release ignores. A start finishes an interrupted renaming.
The tester's case now has 20 of 20 events after the second upgrade.

**Left.** The first release has no history, so it omits those events while it runs (`events_after_rollback`). It would have lost them in the same snapshot.
Refusing the rollback was rejected, because one snapshot would then end the only way back from a faulty upgrade. A crash in the moment between the commit and the renaming,
followed directly by a rollback, still deletes that voter's copy.

The first release reads only a live log: segments with consecutive numbers that hold whole entries with consecutive indexes. No fix can make it read a history that
a gap separates from the live log. For a history of whole entries with no gap, as in that case, one fix remains to be tried: at cluster version 1, prepend it to the live log after the backfill.
That must renumber the segments, whose headers and summaries hold their numbers, and lower the base of the log under a running Raft node, atomically across crashes and for both releases.
It was not built, because a mistake would damage the live log, while the events are intact and return with the next upgrade.

**Cost.** One rename for each segment, and one sync of the directory, in each install.

**Test.** `TestHistorySurvivesAStartOfVersion1`.
