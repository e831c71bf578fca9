# Raft appends fill the disk of a voter that does not lead

**Open.** The case is `appends_fill_voter_disk`. It depends on a race with cleaning, so it may not show in every run.

**Found by** an independent model tester. A voter's disk of 300 or 600 MB limited its log, and a third of it held live values at the start of that log.
Ten keys were then overwritten at 60 MB/s, or at 30 MB/s on an overloaded machine. The voter ended with under 1 MB free and no `RESERVE`, and stayed offline with no load and after a restart,
although most of its log was overwritten values. That also happened to one of three voters with equal disks.

No write was lost, and no run took a majority offline, because the leader refuses puts unless a majority has room. The voter kept up at 10 MB/s, or with 1 MB of live values.
A follower and a leaf kept up at 300 MB/s.

**Cause.** Cleaning frees nothing while it copies segments that are all live. Meanwhile the appends take the working space, and then the space of the released `RESERVE`,
which leaves [a disk that cannot be freed](bug-replay-fills-disk.md). Only the feed calls `WaitForAppendSpace`, and a leader slows writes only for its own disk.

**Left to try.** No fix was built. A voter could delay its Raft appends as the feed does, but that wait must not delay its heartbeats or votes, or count as a hung disk.
