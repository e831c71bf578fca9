# A dead voter blocks its own removal after a disk replacement and a raised retention

**Found by** an independent model tester. The bug is open, and no fix has been tried.

**How it showed.** Three voters had compacted their logs at a retention of 16 MiB. One got an empty disk and caught up, and another then died. The retention was raised to 128 MiB,
and a fourth voter was added. `backup` exited with 1, and `member remove` of the dead voter with 4 (2 of 2 runs), although the runbook says that a dead voter
does not block its own removal. Both succeeded without the disk replacement.

**Cause.** The backfill waits for the dead voter unless `isDroppedByRetention` finds that half of the voters have dropped the start of their logs. Each voter stores that fact
in a file, which a new disk lacks until its first compaction, so only one voter of three counted. From reading the code, a repaired, new or just upgraded voter lacks the file too.

**Test.** The case `dead_voter_after_new_disk` is expected to fail. The same rule accepts too much in [another bug](bug-removal-after-full-disks.md), so run both cases after a fix.
