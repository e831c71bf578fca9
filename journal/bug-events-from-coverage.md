# A restore misjudged which events a file adds
Area: backup

**Found by** an independent model tester. `restore --events-from` accepted a file with only the later part of the events that the
survivor lacked, although a running voter had all of them. In a restored cluster it refused a complete file.

**Cause.** The check tested only the last missing log index. For a follower of a restored cluster, that was an index which the
restore had skipped.

**Fix.** The restored events must reach back as far as the longest running log, with no gap. A skipped index need not be covered.

The first fix accepted every gap in the middle of a file of a restored cluster. The file of a follower that had been offline beyond the voters' retention
then lost events. A gap that begins after the entries of the last restore is now refused (`TestGapAfterARestoreDoesNotCoverMissingEvents`).

A gap that begins before the last restore needed [another fix](bug-events-from-gap-before-restore.md).

**Test.** `TestRestoreRefusesAFileWithOnlySomeOlderEvents`, `TestMissingEventsMustBeCoveredFromTheFirstIndex` and
`TestIndexesThatARestoreSkippedAreNotMissingEvents`.
