# Reading values in the order of their blocks

## Problem

With 15 million keys under load, `peerlog verify` was stopped after 150 s and the first snapshot image took over 90 s. Neighbors in key order lie in different blocks, so each value costs the
decompression of 16 KiB. The hash is background work, with one worker for each four cores, so even 500,000 keys took 20 to 44 s on idle machines. The pacing was suspected, but
500,000 times 20 µs on one worker explains most of it.

## One scan in block order

A pass walks the index, lists the locations in a quarter of the file extents, sorts them and reads each block once. Four passes keep the lists near 12 bytes for a key.

| Question | Rejected | Chosen |
|---|---|---|
| How to bound the memory | A window of keys: a million of 15 million share a block with 0.6 others. | A share of the blocks |
| Cleaning moves a value after it was listed | Hold the engine's lock, which stops cleaning and then every reader. | The read fails, and the key waits for a later pass. The block's checksum in the location excludes wrong bytes. |
| Each key exactly once, although it can move between shares | Shares by `ModIndex`, which scatters the key-ordered values of a replica that came from a snapshot | A mark for each rank in the scan, which is stable at a pinned index |

## `verify`

The old hash is a stream in key order. The new one is the sum of a 128-bit hash for each key. It guards against faults, not against an adversary, as the old one did.

The leader also hashed each leaf's prefix, and together those are the whole store again, with no locality. Sums add, so the pass for all keys keeps one for each interval between
the leaves' prefixes, and answers those requests from memory. `verify` therefore asks for them last.

A node of version 2 ignores the request's flag, and its reply lacks the mark. It is compared with the leader's old hash. That ran on real processes with voters, a follower and a leaf of 5ff527e.

## The first image

| Option | Verdict |
|---|---|
| Send the stored blocks as they are | It is the only way to the link's rate. But it sends dead values, no other replica could resume the cursor, and the receiver would index unsorted keys. Not built. |
| **Regroup the values in a spool, and export as before** | Chosen. The spool is only a cache by location, so the format, the cursor and the log tail are unchanged, and any miss reads the store. |

The spool has buckets of 16 MiB of neighboring keys. A replica whose values are in key order already builds none. It costs a second file of the image's size, and the receiver's link is
nearly idle while it is built, which a receiver below about 300 Mbit/s never gains back.

## Results

```sh
go test ./internal/replication/snapshot -run '^$' -bench 'StateHash|Snapshot/image=(none|new)/receivers=1$' -cpu 4 -benchtime 1x -snapshot-keys N
```

One run on a busy machine, with 500,000 keys in memory and no writes:

| | Key order | Block order |
|---|---|---|
| A hash of every key | 10.3 s | 1.2 s |
| The first image, with its spool | 37 MB/s | 53 MB/s |

**The first receiver misses 90% of 1 Gbit/s.** I expected 2.5 times, but each value is compressed twice, and the index is walked five times on one core.

With 15 million keys on separate machines, in one run, **neither is solved.** An erased follower had no snapshot after 87 s at 30,000 writes/s, and then installed one in 64 s without writes.
`verify` had no hash of a full copy when it was stopped after 44 s; the figure above extrapolates to 36 s. There is no profile of that run. The sender was 59% idle, so the next step is to
walk the index in parallel ranges, or to send the stored blocks.
