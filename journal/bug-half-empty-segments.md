# Half-empty segments filled the small disks of a majority
Area: storage

**Found by** `TestVotersThatExceedADiskQuotaFreeTheirLogsOnceTheRetentionFits`, which refused a put in 3 of 90 runs, each just after a change of the leader.

**Cause.** Two voters had exceeded their quota of 24 MiB, so they made segments of 256 KiB. Only one entry of 128 KiB fits into such a segment, and their logs took twice the space of their entries.
The leader had not met its quota, and had segments of 1 MiB. It set the floor by its own log, so the others could free nothing above it. The change of the leader came only after they had run out of room.

**Fix.** A segment whose size is limited by the disk or the retention is shortened to a whole number of the largest recent record. The test then passed 180 of 180 runs.

| Option | Why not |
|---|---|
| Larger segments for large entries | Cleaning must copy the live values of a whole segment, so they must stay small against the free space. |
| The highest floor that any voter's log implies | It would expire events because of one voter's unused space, and the reports are a second old. |
| Truncate a sealed segment | Its size is in its header, and a start checks it. |

**Limit.** Large entries of very different sizes can still leave half of a segment unused.

**Test.** `TestLargeEntriesFillTheSegmentsOfASmallDisk`.
