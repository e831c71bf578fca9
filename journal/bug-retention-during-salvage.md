# Retention drops the entries that a salvage has just copied
Area: storage

**Fixed** by the [repair in place](repair-in-place.md), which has no salvage. The test is `TestRepairOnANearlyFullDiskKeepsTheWholeLog`.

**Found by** an independent model tester. A voter with the only copy of the older log had a damaged checkpoint and a disk that was 94% full.
Its repair lost 300 to 1,100 of 3,000 events, some of them from the middle of the log, and ended with over 100 MB free.

The first release had written that log: 150 MiB of segments, two of them of 64 MiB, and no `RESERVE` file. The peers had only about the newest 1,900 events.
The table gives the number of events that a backup then lacked, from one run unless it shows a range.

| Disk | No damage | Repair | Repair by an earlier build | Repair with the second attempt below |
|---|---|---|---|---|
| 160 MiB | 1,089 | 619 to 1,082 in 4 runs | 1,079 | 287, all from the middle |
| 180 MiB | 0 | 1,092 | 990 | 0 |
| 200 MiB | 0 | 587 | 1,083 | 0 |
| 240 MiB | Not run | 0 | Not run | Not run |

So ordinary retention drops as much on the fullest disk, but on the next two the repair alone causes the loss.
A log of this release, with segments of 16 MiB, a `RESERVE` file and 30 MiB free, kept its oldest event in one run. The repair frees that file, which is larger than a segment.

**Cause.** The salvage copies a whole segment before it deletes it, and `getRetentionLimits` counts the damaged log as another program's files.
The limit is therefore far below its final value, and was 2 MiB on the fullest disk. Retention drops the oldest copies every 250 ms, and the salvage then deletes their source.

A trace showed two ways to a gap in the middle. Only the tester's runs ended with one.

- `Log.Salvage` lists the held ranges once for each attempt. It skips a range that an earlier attempt copied, even if retention has dropped that range since.
- After 30 s on a full disk, the node deletes the oldest damaged segment, although it may keep older copies or the first part of that segment.

**Attempts.** Neither was kept.

| Change | Result |
|---|---|
| No trim of the history while `SalvageLog` runs | Each disk still lost 261 to 465 events, because the rest of the damaged log is deleted only afterwards. |
| No trim until the damaged log is deleted | It saved most events. But on all three disks the salvage then ran out of space for the 30 s of its retries, which can take a voter under load offline. On the smallest disk, the loss moved from the oldest events to the middle. |

**Left to try.** The salvage could free each part of a segment as it copies it, or adopt an intact segment by a rename. Retention could then count the damaged log as usable space.
Both change what a resumed salvage finds after a crash.
