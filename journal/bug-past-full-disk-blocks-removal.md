# A past full disk blocked backups and the removal of a dead voter
Area: storage

**Found by** an independent model tester, in the [fix for full disks](bug-removal-after-full-disks.md).

**How it showed.** The disks of all seven running voters were full for 7 s, and all dropped the same entries. Later three voters died, and the others restarted.
`backup`, `wait` and the removal of a dead voter then failed, although no voter had those entries.

**Cause.** The file `state-low-space` makes a voter wait for a silent peer. It stayed after every voter had denied the gap, and a restart forgot the denials.

**Fix.** Once every voter has denied all entries before its log, a voter replaces that file with `state-compacted`. It does not if it has dropped more during the survey.

**Cost.** None.

**Second fix.** If the size of the disks limits the log, ordinary retention writes that file too, so enlarging the disks while a voter was dead caused the same refusals.
A voter now waits for no silent peer whose [record](bug-removal-of-longest-retention.md#a-stopped-voter-was-not-compared) has no older entries, or a limit that its own log fills
(`TestLargerDisksCauseNoWaitForADeadVoterWithAnEqualLog`). Counting a drop as retention while the log fills most of its disk was rejected: a brief, partial loss of space would then hide a silent holder again.

**Test.** `TestFullDisksOfAllVotersCauseNoLaterWaitForASilentVoter` in `internal/replication/backfill`.
