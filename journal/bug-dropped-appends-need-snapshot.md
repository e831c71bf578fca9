# Dropped appends sent a voter with a full disk to a snapshot
Area: storage

**Found by** an independent model tester, in the [fix for the burst that filled a voter's disk](bug-appends-fill-voter-disk.md). Puts filled three equal disks of 200 MB, and 30,000 keys of 1 KB
were then deleted one by one, with a round trip of 30 ms. The deletes took up to a second instead of 65 ms, and up to 40% were refused as overloaded. In 8 of 24 runs a voter stayed offline, and the loss of another one then left no leader in 2 of 5 tries.

**Cause.** With no headroom, a voter dropped an append whenever an earlier one was still unwritten. Once it lagged by 4 MiB, the leader told it to copy.
Logs are short on full disks, so it got a snapshot, for which its disk had no room.

**Fix.** Unwritten appends may take an eighth of the free space, unless log is due for cleaning.

| Build | Runs at 20,000 to 60,000 deletes/s | Median latency | Runs with refusals | Runs with an offline voter |
|---|---|---|---|---|
| Before | 13 | 67 to 870 ms | 10 | 1 |
| After | 39 | 64 to 176 ms | 0 | 1, at 60,000/s after another program took 20 MB |

The disks had 200 or 400 MB. Three bursts of the earlier bug still ended with every voter caught up.

**Overwrites.** Another independent model tester offered 300 or 1,000 MB/s of overwrites of 1.4 MB to three disks of 120 MB with 70 MB of live data. A voter stayed offline in 5 of 41 runs,
and in 5 of 7 with no dropping. Sometimes that was the leader, whose own log ran out of space. Writes resumed in every run. At 20 MB/s, or with values of 100 KB, no run failed.

**Second fix.** After 15 s without space for a snapshot, a standby begins a repair, which deletes its state and then its oldest log as far as the snapshot needs.
It does so only if a majority of the voters, without itself, holds every entry above a settled floor and has passed its last one, as the removal of a voter requires. The snapshot must also fit beside its log above the floor, so that a disk below the retention does not lose that log again and again.
Voters of an earlier release do not answer the query for the size, so it waits as before.

**Undone for voters.** Voters did the same at first, and each counted as an empty disk until its copy ended. An independent model tester let the three outdated voters of one site discard their state together, and rebooted a fourth.
With all seven running, the cluster then needed a succession. That is worse than a voter that waits for space. Requiring a majority plus one of complete voters might be safe from five voters on, and is untested.

**Lead.** A forwarder that lacks space also drops the appends of the voter behind it. That gave one run a p99 of 408 ms instead of 85.

**Why the dropping stays.** Without it, a burst of puts kept a voter offline in 6 of 9 runs.

**Tests.** `TestFullDiskDelaysOnlyALargeAmountOfUnwrittenAppends`, `TestVoterKeepsItsStateIfASnapshotDoesNotFitBesideIt` and `TestStandbyReplacesItsStateOnlyByASnapshotThatFits`.
