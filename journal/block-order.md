# Reading values in the order of their blocks
Area: feed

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
`verify` had no hash of a full copy when it was stopped after 44 s; the figure above extrapolates to 36 s. There is no profile of that run. The sender was 59% idle.

## What they wait for

Three voters, a feed server and a follower ran on one machine of 32 cores, with eight for each Go scheduler, one disk and 15 million keys of 1 KB. The follower was erased at 30,000 writes/s.
Execution traces gave the waits.

| Wait | Evidence | Change |
|---|---|---|
| An idle cluster paced its hash. | The hash slept for 1.6 of 3 s with no write. While any lease exists, the leader logs its time in each 250 ms, and each entry counted as a write. | Only an entry that raises the log index counts. |
| The walks of the index in key order | Half of the hash's CPU time with values of 200 bytes | A pass over every key walks the slots in memory order. Their ranks are as stable at a pinned index. |
| A copy of each value | Those copies were the largest part of a voter's garbage. | Each worker reuses one buffer. |
| The spool's workers met after each step of 2 ms. | Its builder used 2.5 of 8 cores. | Each worker sorts and reads whole lists. |
| The export stopped to load each bucket. | 1 s of its 5.4 s | The next bucket loads meanwhile. |
| The spool's workers queued for its file, once for each block. | 50 s of waiting against 38 s of work, in the second series below | Each writes the blocks of a batch together. This came after both series. |

These are single runs, in seconds. Cleaning ran during some of them, and the host was busy during the second series, so **they prove no gain for any one change**.

| | Before | Memory order, buffers and workers | Also the rule for idle nodes | Also the next bucket |
|---|---|---|---|---|
| The spool is complete, first series | 52 | 38 | | |
| The snapshot is installed, first series | 105 | 107 | | |
| The same two, second series | | | | 42, and 115 |
| `verify` with no writes, first series | 39 | 54 | | |
| The same, second series | 38 | 32 | 35 and 30 | |

The benchmark under [Results](#results) then ran in turn with a million keys, on eight cores of a busy machine. It has no writes, no leases and no receiver.

| | Before | The first five changes | With the batched writes |
|---|---|---|---|
| A hash of every key, s | 2.74 / 2.63 / 2.51 | 1.75 / 1.77 / 1.72 | 1.67 / 1.71 / 1.75 |
| The first image with its spool, MB/s | 49 / 56 / 56 | 61 / 58 / 70 | 74 / 92 / 84 |

**The snapshot still misses its target**, by a factor of 2.5 in the last run with 15 million keys. Its 4.8 GB would take 43 s at 90% of 1 Gbit/s. The link is nearly idle while the spool is built, and the export then sends
80 to 120 MB/s, because one goroutine fills a chunk and then waits for its compression. Each value is decompressed twice and compressed twice, and the spool's half took about 4 µs of CPU time.
Only sending the stored blocks would remove that.

**`verify` misses the target for the p99 too.** In one run at 30,000 writes/s, with no round trip, the p99 was 7.3 ms during it and 4.9 ms before it, and one second had 53 ms, which I did not trace.
It took 135 s, of which 56 s were under load. That run was before the rule for idle nodes.
A backup has no spool. One of 15 million keys had not finished after 290 s, of which 56 s were under load.
