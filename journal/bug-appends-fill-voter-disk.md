# Raft appends filled the disk of a voter that does not lead
Area: storage

**Found by** an independent model tester. A voter's disk of 300 or 600 MB limited its log, and a third of it held live values at the start of that log.
Ten keys were then overwritten at 60 MB/s. The voter ended with under 1 MB free and no `RESERVE`, and stayed offline with no load and after a restart,
although most of its log was overwritten values. That also happened to one of three voters with equal disks. No write was lost.

**Cause.** Cleaning frees nothing while it copies segments that are all live. Meanwhile the appends took the working space, and then the space of the released `RESERVE`,
which leaves [a disk that cannot be freed](bug-replay-fills-disk.md). Only the feed waited for space, and a leader slows writes only for its own disk.

**Fix.** A voter drops appends, as a lossy network would, while they would take the working space and cleaning is freeing old log. It counts the entries that still wait for the log writer,
because a leader sends up to 32 MiB at once. If no log is due for cleaning, those may take an eighth of the free space. Heartbeats, votes and appends without entries pass, and so do 256 KiB after each measurement.
Committed entries are dropped for up to 10 s at a time. Others are dropped for half an election timeout, because their quorum may need this voter.
A wait on the stream could not tell the two apart, since a waiting append keeps the commit index with which it was sent.

**Result.** These runs used real processes on a busy machine, three of each kind for each build.

| Disk, live values and rate | Before | After |
|---|---|---|
| 300 MB tmpfs, 110 MB, 200 MB/s | 3 stayed offline | 3 caught up |
| 600 MB ext4, 200 MB, 100 MB/s | 3 stayed offline | 3 caught up |
| 300 MB ext4, 100 MB, 60 MB/s | 3 reopened their storage, and caught up | 3 caught up with no reopening |

Three equal disks that new keys had filled still took a delete, and then puts, with no election.

**Cost.** A voter measures its disk after each 256 KiB of appends. One that lacks space lags and can report that it is not ready, and the leader repeats an append with each heartbeat.
If a quorum needs that voter, writes slow down or wait until its cleaning has made room.

**Limits.** The fix caused [another bug](bug-dropped-appends-need-snapshot.md), which is rarer and remains in part. The rule does not apply if the log has its own file system. One entry can still exceed the working space of a small disk (`TestKnownIssueFullDiskWithoutReserve`).

**Tests.** `TestBurstOfAppendsWaitsForCleaning` and `TestAppendGateDropsForABoundedTime` in `consensus`, and `TestFullDiskDelaysOnlyALargeAmountOfUnwrittenAppends` in `store`.
