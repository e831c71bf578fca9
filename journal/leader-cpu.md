# The leader's CPU time
Area: consensus

## The problem

At 30,000 mixed writes/s the leader uses 80 to 90 µs for a write, against a target of 55. One profile, with two relays on 16 busy cores, divides it as follows. The shares overlap a little.

| Scheduler, looking for work and waking threads | Reading connections, with Raft's steps for their messages | zstd | Decoding and admitting requests | Socket writes | Evaluation | Log and store | Reads |
|---|---|---|---|---|---|---|---|
| 27% | 14% | 12% | 12% | 9% | 6% | 8% | 4% |

Each second it makes 18,000 reads, 15,000 writes and 15,000 futex calls. A write costs about 12 µs, so sending less gains little. A received message costs several times that,
because it wakes a thread, which wakes another to look for more work. About 5,000 a second are requests, 4,000 acknowledgements, and 3,000 pings, probes and heartbeats.

## Options

| Option | Result |
|---|---|
| **Voters that do not complete the quorum acknowledge at most every 4 ms.** | Below. With voters placed 3/2/2, those in A are 20 ms early, and those in C count only while two others stall. The rule uses the measured round trips, so within one site nothing changes. |
| Carry the leader's announcement on its next append | Not built. It saves 3,200 writes a second, or about 1.5%, and needs new fields. |
| Send the reads of the leader's site to another voter | Not built; see [one-copy-per-site](one-copy-per-site.md#options-that-were-not-built). |
| `GOMAXPROCS=8` on 32 cores | No gain: 85, 80 and 82 µs. The [earlier gain](paused-voter.md#fewer-packets-and-wake-ups) came from going down to 4. |

## Results

`experiments/paused-voter/measure.py ./peerlog none none B1:10+B2:10 --relays 2 --seconds 6`, in three alternating rounds on a quiet 32-core machine.

| | Before | After |
|---|---|---|
| The leader's µs for a write, two runs in each round | 95, 87; 84, 80; 81, 81 | 80, 80; 76, 74; 77, 77 |
| Its read calls for a write | 0.78 to 0.83 | 0.72 to 0.74 |
| p99 from A, ms | 43, 30; 30, 28; 28, 27 | 29, 27; 28, 26; 28, 27 |
| The same while both voters of B are paused for 10% of the time, so that C completes the quorum | 34, 33, 31 | 30, 28, 28 |

That is about 6%, and **the target is missed**. The work on the data alone, without the scheduler and the sockets, is about 45 µs by that profile. So 55 needs far fewer wake-ups, which means
[larger batches](batching.md) and a higher p50, or a poller outside the Go runtime. The lower p99 in the last row is unexplained; I had expected up to 4 ms more.
