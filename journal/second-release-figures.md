# The figures of the second release
Area: testing

These are from builds up to commit 79cdb1b, which lack cluster version 3, feed servers and compressed requests. [The manual](../docs/performance.md) has the current figures.
Values are 1 KB. Three figures in a cell are for clients in the sites A / B / C, whose round trips are 20 ms (A-B), 30 ms (A-C) and 45 ms (B-C).

## Against etcd in three sites

```sh
cd compat && go run ./cmd/etcdlatency -endpoint HOST:PORT -rate 200 -duration 12s
```

Seven members of each system ran in turn on seven machines with 8 cores, with the leader in A. In each site at once, etcd's own client ran on the machine of a member that does not lead.
It started 200 sequences a second, each with a put, a compare-and-swap and a get. A figure is the median of three alternating runs, with the range in parentheses.
These runs predate the changes to failover, to the routes of appends and to the write path's threads.

| ms | Put p50 | Put p99 | Linearizable get p50 | Get p99 |
|---|---|---|---|---|
| **Second release** | 34 (31-36) / 29 (27-30) / 39 (37-41) | 43 / 38 / 46 | 28 / 25 / 34 | 37 / 30 / 39 |
| First release | 35 (29-36) / 52 (46-53) / 61 (57-63) | 47 / 63 / 71 | 33 / 50 / 59 | 44 / 60 / 68 |
| etcd 3.7.4 | 38 (32-39) / 50 (48-57) / 61 (60-69) | 50 / 59 / 71 | 57 / 76 / 92 | 81 / 105 / 125 |

## One machine

Seven members and the load share ten cores of a busy machine. A figure is the median of three alternating runs. [Another entry](write-path.md#second-release-fewer-hand-offs) has the commands.

| Measure | Second release | Compared with |
|---|---|---|
| 30,000 writes/s from site A for 5 s: p50; p99 | 29; 46 ms | 27; 36 ms in the first release |
| The same with incompressible values | 29; 133 ms | 27; 40 ms |
| The same at 60,000/s | 34; 67 ms | 30; 48 ms |
| CPU for a write at 30,000/s: the leader; another voter | 69; 20 µs | 69; 20 µs |
| Puts held for 60 s, with the data in memory | 179,000/s | 109,000/s on Dragonboat, and 13,000/s on etcd |
| Saturated etcd API: put, compare-and-swap, get | 2.5, 2.6 and 1.7 times etcd's rate | |
| Read-only STM, range of 100 keys, lease renewal | 1.2, 0.8 and 0.85 times etcd's rate | |

[Another entry](write-rate.md) has later rates on 32 cores, with the evaluator's lookups on other goroutines.

**Here the tail is longer than in the first release.** These short runs include a new leader's first 100 ms, in which its commit window grows.
With incompressible values, all seven voters also prepare their next log segment on one disk at once.

## Faults

Each row is one run of `go run ./cmd/chaos --scenario NAME --size medium --seed 1`, with all nodes on 16 cores of one machine. [Package `chaos`](../internal/testkit/chaos/doc.go) describes them.

| Scenario | Result |
|---|---|
| `leader-failure`, at 5,000 writes/s | Writes resumed within 288 ms of 3 crashes, and 456 ms of 10 silent failures. A planned handover took at most 101 ms. No write failed. |
| `overload`, at three times a link's capacity | 94% of the capacity was served. Refusals took 555 ms at p99 in the first 2 s, and then 213 ms. The p99 was normal 2 s afterwards. |
| `paused-voter` | A leader that was paused half of the time handed over within 2.9 s. With any one voter paused, the [write p99](paused-voter.md#results) at 30,000/s was within 4 ms of the control's. |
| `slow-machines` | A leader with slow syncs, a tenth of its CPU or a delay handed over within 3.7 s. |
| `bad-paths` | No call took over 357 ms while a client's path to the leader failed or its voters lagged. |
| `rate-limits` | With the leader's uplink 10% short, or a returning site, the write p99 was at most 16 ms above the control's. |
| `heavy-use`, on 24 cores, two runs | A light user's p99 of about 30 ms rose to at most 56 ms. |
| `snapshot-contention` | A snapshot used 99% of a shared link, and heartbeats queued for 20 ms at p99. |

With 60 ms of jitter each way, about 4% of catch-ups [use under half of the link](bug-slow-start-through-jitter.md) for their first 40 s
(`TestPacedStreamOutrunsTheWritesThroughJitter`).

The next rows are from `peerlog bench host` on ten machines with no fleet, at 6,000 writes/s, with 1,500-byte packets and 0.1% loss between the sites. No write failed.

| Measure | Result |
|---|---|
| Write p99, the median of three runs of 25 s that alternated with the first release's | 36 / 35 / 44 ms, against 34 / 64 / 87 ms. The worst run had 45 / 44 / 53 ms. |
| Gap after each of 11 kills of the leader; 11 pauses | 201 to 291 ms; 415 to 455 ms |

## Single operations and limits

Unless a row says otherwise, these ran on one 32-core machine that other jobs kept busy. Each link leads to the command and the conditions.

| Measure | Result | Setting |
|---|---|---|
| [Put on an idle cluster](round-trip.md#what-each-part-gains), Go client; etcd API | 24 / 24 / 35 ms; 23 / 23 / 35 ms | Simulated |
| [Lock with a new lease](fewer-round-trips.md#results); its handover | 25 / 26 / 35 ms; 29 / 32 / 43 ms | `peerlog dev` |
| First put of a new client | 61 / 63 / 86 ms | `peerlog dev` |
| [Request IDs](request-ids-and-quotas.md#measurements) at 30,000 writes/s | The key index stays at 616 MB for UUIDv7s, 126 MB for a sequence and 560 MB for strings with a window of a minute. | Simulated clock, real store |
| [Large ranges, slow readers or many watchers](read-memory.md#measurements) | A voter peaks at 1.1 GB, and a leaf at 96 MB. | One voter |
| [Writer and time of each event](attribution.md) | The log grows by 0.4% at 30,000 writes/s, and by 3.1% at 200. The leader's CPU rises by 0.8%. | One voter; three on idle 8-core machines for the CPU |

[journal/roaming.md](roaming.md) has figures for roaming and pacing, and [journal/backfill.md](backfill.md) for the backfill.
