# Retention, checkpoints and cleaning
Area: storage

Replaced later: the handling of a full disk, by [disk-space](disk-space.md).

## Problem

The index points into the log, so a segment cannot simply be deleted: live values in it must move first, and a durable checkpoint must
know where. This must not pause writes, and disk use, memory and restart time must stay bounded.

## Choices

**Checkpoints overlap with writes.** A copy-on-write tree would give a consistent image, but earlier measurements showed 50% more memory
and 40% slower updates after a copy. Instead the checkpoint scans the live index 512 keys at a time, and a restart replays the log from
where the scan began. The scan may see entries that the log's lazily synced commit index does not cover yet, so the manifest records
where it ended too. Without that field a test recovers a wrong state.

**Cleaning walks memory, not the log.** Reading expiring segments would read 400 GB to find perhaps nothing live. Cleaning walks the 2 GB
index instead, sorts the references that it finds by location, and reads only their blocks. The same walk counts the live bytes of each
value file, so applying a write does no accounting. The history is walked last, because a concurrent write moves a reference from the
index to the history and never back.

**Release ahead, delete on demand.** Each release of log space costs a checkpoint, so cleaning runs an eighth to a half of the log ahead,
and segments are then deleted one by one. The log stays at its limit instead of following a sawtooth.

**Holds outlive their export by two minutes.** A hold that ended with its connection would let retention remove the log that a resumed
transfer needs, and the transfer would restart forever. A restart forgets holds, so a log that is over its limit at the start is held
for the same time.

## What failed

The first version cleaned, on one goroutine for compression, and then wrote a checkpoint. With 15 million keys, 2 GiB of retention and
400,000 writes/s, a round outlasted the test: no checkpoint in 40 s. Even after plain loading, the restart took 24-25 s against a target
of 15. Three changes followed: cleaning writes a checkpoint between value files whenever one is due, four goroutines read and compress,
and a new key counts for more in the replay estimate. With the tree changes in [state-engine.md](state-engine.md), the restart after
loading took 13 s, and the same 40 s had five checkpoints. The changes were not measured apart.

## Limits

Nothing slows writers while the disk has room. Three runs of 90 s at 180,000-460,000 writes/s, with a retention of less than half the
live data, raised disk use from 5-8 GB to 10-15 GB; it returned to 7-8 GB within 38-84 s. A round copies each live value at most once, so
the lag is bounded by the time to copy the whole state. Memory stayed at 2.6-2.7 GB throughout.

A leaf that restarted used 113 MB, because opening the log reads its active segment, 64 MiB after a burst, into memory. With 8 MiB
segments on leaves it uses 45-50 MB.

## A completed export held the log

The `retention` scenario found 48 MB of log under a limit of 8 MiB. Every closed export kept its hold for two minutes, also
one that had completed, and each new follower starts with an export. The feed already holds the log for a child that has
disconnected, and releases that hold when the child returns, so the store's timer was removed. The first guess, that
cleaning could not keep up with a burst, was wrong: the data files stayed at 18 MB.

## Cleaning filled the disk

One voter with 24 GB of free disk and 4 GB of retention was loaded with 15 GB of incompressible values. In both runs the disk filled
about a minute later, and the node never recovered, because cleaning itself needs space. There were three causes:

- Under the bulk load each checkpoint ended with the next one due, so cleaning copied one 64 MiB file between them: 1.1 GB in 143 s.
  Cleaning now runs for three times the length of a checkpoint before another interrupts it.
- The next round took the whole backlog, and a round frees nothing until it ends. One pass now covers a quarter of the free space.
- Nothing slowed the writers. A leader now limits them to 8 MiB/s while the log waits for cleaning with less than half of the reserve free.

With all three, cleaning copied 11 GB during the load, which took 81 s, and disk use stayed below 18 GB at every 10 s sample. The
limit applied in three of those intervals, with a p99 of 1-2.2 s, and not after the backlog was gone. They were not measured apart.

Refusing writes was rejected because deletes are writes too. Delaying `Apply` on every replica would cover the other voters' disks,
but a voter that applies slowly counts as unhealthy, and the others commit without it anyway. Pacing the copy was not needed: at 30,000
writes/s, p99 was 3.3-3.9 ms while cleaning copied 55-130 MB/s, against 2.4 ms without it.
