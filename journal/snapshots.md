# Snapshots
Area: storage

Replaced later: the reset of the log, by [log-history](log-history.md).

## Problem

A 15 GB snapshot takes minutes on a 1 Gbit/s link, at 30,000 writes/s, to a node that may change address, restart or switch upstream.
It must resume, be filtered by prefix, skip what the receiver has, and stay within 4 GB of memory at both ends.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Send the checkpoint and value files | Most values are in the log, up to 400 GB of it. Files differ between nodes, so no other upstream could resume. No prefix filter. |
| Scan at a fixed log index | The sender must keep every replaced version for the whole transfer: 400 MB per 150 s, lost at a restart. |
| Live values in `ModIndex` order | Reads each block once, in disk order. But the receiver then builds its index by random inserts (3 µs each, 45 s), and a leaf's prefix costs a full pass. |
| **Scan the live keys while writes continue, then send the log since the scan began** | Chosen. |

The log holds idempotent effects, so replaying it from the scan's start repairs whatever the scan saw too early or too late. The sender
keeps only a log hold. The cursor is a key and two Raft indexes, which mean the same on every replica. The cost is the tail: every write
to a key that the scan has passed is sent, even if it is overwritten. It is [interleaved with the scan](snapshot-transfer.md#outlasting-the-log).

A value is omitted if its `ModIndex` is at or below the receiver's log index. That is valid only if the sender is not behind the
receiver, so the sender waits 5 s for that and then refuses.

## Install

The receiver writes chunks straight into key and value files, which become its checkpoint, so the install copies nothing.

- **One index, not two.** Building the new index beside the old would keep reads going, but needs 4.2 GB. The old one is freed first,
  and reads wait.
- **Roll forward.** The engine's state and the log must change together. A flag in the import manifest commits the install, and the
  remaining steps are idempotent. Without the roll-forward, the test that fails every file operation finds an inconsistent store.
- **A matching log is kept.** A voter may have acknowledged entries beyond the snapshot, and resetting its log would drop them.
- **Omitted values are copied locally**, because the log that holds them is about to be reset. This saves the link, not the disk.

## Figures

One run, 15 million JSON values into the same process, load average 130-190: 4,338 MB of chunks (the estimate from 256 samples was
4,352), export 162 s, import 24 s, install 11 s, peak memory 2.37 GB.

The export is the weak point. Keys that are neighbours are in different blocks, so each value costs a read and the decompression of a
whole block: about 20 µs, on up to eight cores. Compressing the chunks took another 2.9 µs per value on one core, and now runs in
parallel too; that change has not been measured at this size. From a cold disk the export is limited by random reads.
