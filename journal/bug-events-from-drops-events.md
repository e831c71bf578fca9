# `restore --events-from` dropped events that the survivor held
Area: backup

**Found by** an independent model tester. The survivor had 20 of 20 events and the backup had a gap. The restore exited 0 with 5.

**Cause.** Everything through the backup's index comes from the file, and the check compared only the two oldest indexes.

**Fix.** The restore fails unless the result covers every range of events that the survivor holds.

**Cost.** One more pass over the events. A backup with such a gap cannot add its older events.

**Test.** `TestBackupWithAGapDoesNotReplaceTheSurvivorsEvents` in `internal/replication/backup`.
