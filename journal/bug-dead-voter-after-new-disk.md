# A dead voter blocked its own removal after a disk replacement and a raised retention
Area: storage

**Found by** an independent model tester.

**How it showed.** Three voters had compacted their logs at a retention of 16 MiB. One got an empty disk and caught up, and another then died. The retention was raised to 128 MiB,
and a fourth voter was added. `backup` exited with 1, and `member remove` of the dead voter with 4 (2 of 2 runs), although the runbook says that a dead voter
does not block its own removal. Both succeeded without the disk replacement.

**Cause.** The backfill waits for the dead voter unless `isDroppedByRetention` finds that half of the voters have dropped the start of their logs. Each voter stores that fact
in a file, which a new disk lacked until its first compaction, so only one voter of three counted.

**Fix.** A voter also writes that file when its copy of the older log ends because of retention. Either its own log is within a sixteenth of `retention_bytes`,
or every voter has denied the rest, and one with at least its `retention_bytes` has dropped it.

The first rule also fixed a second tester's case, in which only the first release had compacted the logs.

**Cost.** None.

**Limit.** With a retention of a few segments, a log that the first release compacted can be further below its limit. The removal then needs `--force`.

**Tests.** `TestRaisedRetentionWaitsForNoSilentVoterAfterANewDisk` and `TestCopyThatEndsJustBelowTheRetentionLimitCountsAsADrop` in `internal/replication/backfill`.
