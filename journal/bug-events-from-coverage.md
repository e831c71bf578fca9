# A restore misjudged which events a file adds

**Found by** an independent model tester. `restore --events-from` accepted a file with only the later part of the events that the
survivor lacked, although a running voter had all of them. In a restored cluster it refused a complete file.

**Cause.** The check tested only the last missing log index. For a follower of a restored cluster, that was an index which the
restore had skipped.

**Fix.** The restored events must reach back as far as the longest running log, with no gap. A skipped index need not be covered.

**Cost.** In a cluster that is itself from a restore, the check cannot tell a gap in the middle of the file from skipped indexes,
and accepts it. Only `backup --local` or `--from-node` on a node that is still copying its log writes such a file.

**Test.** `TestRestoreRefusesAFileWithOnlySomeOlderEvents`, `TestMissingEventsMustBeCoveredFromTheFirstIndex` and
`TestIndexesThatARestoreSkippedAreNotMissingEvents`.
