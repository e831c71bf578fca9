# A replay outran cleaning, and the node never freed its log again
Area: storage

**Found by** an independent model tester, on an ext4 disk of 1.2 GB. A returning voter or follower replayed 350 MB of new keys until its disk was full.
It then stayed behind across restarts, although most of the disk was overwritten log.

**Cause.** Only a leader slowed down for cleaning. Cleaning met `ENOSPC` first and released `RESERVE`, the replay took that space too,
and the live values of the oldest segment could no longer be copied.

**Fix.** The feed waits before it appends, while the entries would take the working space and old log is due. It does not wait if the last round of
maintenance has failed, so a disk that cannot be freed is still reported as full. On real processes, 3 of 3 runs were stuck before the fix, and 6 of 6 caught up after it.

**Cost.** A node whose cleaning is behind lags instead, by up to 10 s for each group of entries. The feed measures the disk after each 256 KiB.

**Open** (`TestKnownIssueFullDiskWithoutReserve`). A disk that is already full with no reserve is not freed. Dropping a segment needs space for its live values first,
and only a discard of the replica would avoid that. One group of entries has up to 8 MiB, which can exceed the working space of a disk below 64 MB.
A voter that follows the leader through Raft [drops appends instead](bug-appends-fill-voter-disk.md).

**Test.** `TestBurstOfEntriesWaitsForCleaning` in `feed`.
