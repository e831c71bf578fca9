# Memory and connections that one member can hold
Area: clients

Replaced later: the light user's figures, by [heavy-use](heavy-use.md).

## Problem

Reads were admitted by count, and the count was released before the response was converted, encoded and sent. 64 etcd ranges of 60 MB,
90 slow readers or 1,000 watchers of one large delete each took a voter past 8 GB. Watches, connections and descriptors had no limit.

## The share

| Option | Result |
|---|---|
| A fixed limit for each member | Rejected on paper. With 250 members it is either too small for one busy service or no bound on the sum. |
| Capacity divided by the active members | Rejected on paper. A newcomer's part is already taken, so it needs eviction. |
| **At most four times what stays free** | Chosen. It needs no setting, a member alone gets 80%, and something always remains. |

The price is that several heavy members leave little: two leave 4%. So admins have separate pools, and small results have a pool apart from large ones.

## Admitting a result of unknown size

The key index does not report the sizes of values, so a read cannot reserve the right amount first. Reserving the maximum would allow four
readers at once, and waiting with a partial result deadlocks. A read or a watcher therefore grows its reservation without waiting. If that fails,
it discards its work, waits for a multiple of what it had, and starts again. A watcher could do that already: it replays from the log.

gRPC keeps the encoding after the handler has returned, and reports its release only to the buffer's pool. So each large response has a
pool of its own. gRPC does not free the buffers of a closed connection, so the connection ends the hold too.

A bound alone would let stalled receivers block their member's other requests for good. They are disconnected, but only while somebody waits.

## Watchers

- The plan was one cached encoding for each event. It would double what the queues hold, and the native encoding depends on the previous
  event and on the receiver's version. Watchers share the decoded event instead. The etcd encoder writes the wire format directly,
  and refers to values of 4 KiB or more without a copy. The native encoding is still a copy for each watcher.
- The queues hold a pointer for each match, which is 800 MB for 1,000 watchers of 100,000 deletes. Such an entry now drops the subscriptions.
- Replays share decoded chunks, each with a sorted index of its keys. A hit takes no slot, so later replays catch up with the first one.
  With a slot for every step they would all advance at the same rate, and stay too far apart for the cache.

## The collector

The first version set Go's limit to a constant below `memory_bytes`. That was wrong by 2.1 GB at 15 million keys, because the key index is
outside the Go heap. The node now subtracts the resident memory that the runtime does not know, once a second. The limit stays at least
an eighth of `memory_bytes` above the live heap, so a node that has outgrown its setting collects more often but not without pause.

## Measurements

One voter, and a leaf where named, with `GOMAXPROCS=4` on a 32-vCPU virtual machine at a load average near 80. One run each. "Before" is commit 67e4043.

```sh
cd experiments && go run ./readload -executable PEERLOG -case CASE
```

| Case | Peak MB, before | After | CPU seconds, before | After |
|---|---|---|---|---|
| `ranges`: 24 ranges of 60 MB | 3,576 | 1,051 | 8.1 | 8.1 |
| `slow-readers`: 100 of 20 MB | 4,598 | 716 | 10.9 | 2.2 |
| `sorted`: 4 refused sorts of 1.5 million keys, from 900 MB | 2,838 | 924 | 11.7 | 0.3 |
| `fan-out`: 200 watchers of 15,000 deletes, with previous values | 1,866 | 544 | 9.4 | 7.2 |
| `replay`: 500 watchers over 500,000 changes | 622 | 541 | 28.9 | 0.7 |
| `watches`: 100,000 requested; 32,000 now accepted | 1,367 | 488 | 13.2 | 3.3 |
| `leaf-ranges`: 4 ranges of 60 MB, now refused | 631 | 77 | 1.6 | 0.1 |
| `leaf-pages`: 64 readers of 2 MB pages | 297 | 96 | 5.4 | 10.3 |
| `leaf-fan-out`: 20 watchers of 60 MB of previous values | 298 | 79 | 2.2 | 5.6 |

A leaf at its limit pays about twice the CPU. Collections and repeated reads are the likely causes; they were not measured apart.

Ordinary load, in CPU seconds for three alternating runs, with other changes of the same day in the second program:

| Case | Before | After |
|---|---|---|
| `gets` | 13.7, 15.5, 14.2 | 15.9, 14.4, 15.3 |
| `live-watches` | 10.1, 9.9, 10.2 | 9.8, 11.2, 10.8 |

The means are 5 and 6% higher and the ranges overlap, so this neither shows nor excludes a small cost.

## Heartbeats and descriptors

Three voters, one run each:

| Condition | Before | After |
|---|---|---|
| Standard error is a full pipe | Still running 11 s after SIGTERM | Exit 0 in 1.1 s |
| Standard error is a closed pipe | Ended by SIGPIPE | Runs |
| 2,200 idle HTTP and etcd connections, with 1,024 descriptors | All descriptors used | 181 used |
| The leader's descriptor limit is lowered to 8 | Still the leader after 8 s; a put fails | A handover after 1.1 s; the put succeeds |
| Another user owns the marker directory | Exit 1 | Runs with a warning |

The node runs without a marker only if another user owns the directory. Its own directory with a wrong mode may hold a marker, which such
a run would leave outdated, and an outdated marker vouches for an old disk.

## A light user beside them

`go run ./cmd/chaos --scenario heavy-use --size medium --seed 2`, at a load average near 100, missed the limit of 80 ms on the light user's p99
beside 100 large ranges (88.5 ms) and beside sorts of 333,330 keys (90.6 ms). The cases of watches met it, and there was no election.
Giving large scans only half of a voter's cores changed the two figures to 88.7 and 133.8 ms, and was not kept.
On an idle virtual machine with 8 cores, the same command with seeds 1 to 3 gave these p99s, against a limit near 77 ms:

| Version | 10 or 100 large ranges, the worse | Sorts of 333,330 keys |
|---|---|---|
| A scan slot for each core | 107, 55, 60 ms | 477 ms with an election, 137, 50 ms |
| An eighth of the cores, and an unstable sort with ties by key | Below 40 ms in each | 213, below 40, 95 ms |

The two changes were not measured apart. Their price is that one member runs two large scans at once on 8 cores, and four on 32.

`GODEBUG=gctrace=1` showed mark phases of 200 to 750 ms that used about one core, as when the collector waits for a goroutine to stop.
The copy of a growing result was already divided into steps, but the loop had no preemption point, so it now yields after each step.
That cause is not proven: with the sorts and imports alone, the p99 was 28 to 34 ms in six trials with the yield, and 32 to 37 ms in three without.

The native encoding of a watch response grew by `append`. The leader allocated about 2 GB/s beside 160 watchers, so the buffer is now sized first.

The slowest writes beside imports and request IDs began in the first 30 ms of a case, while a timer in the scenario's own process was up to 39 ms
late. The heavy workers share that process with the light user and the proxy, so the scenario overstates the cluster's delay.
Building the import's first transactions beforehand did not remove the peak: nine trials of 330 workers gave 33 to 186 ms, and the three above 80 ms
were at the start of a case. In two of them the scenario's timer was at most 23 ms late, so a cause in the nodes remains to be found.

With all these changes the scenario still does not pass reliably. On 8 idle cores, seeds 1 to 3 each missed the limit of 75 ms, without an election:
10 large ranges (76 ms), 16 watchers (83 ms), and revocations and a member at its quota (86 and 95 ms). The same seeds on 32 cores, at load averages
of 153, 115 and 78, failed once and passed twice. A trial case in which 5,000 leases of 10 keys expire together gave 40, 38 and 87 ms on the 8 cores;
it is not part of the scenario.

## Fifteen million keys

The case `large-store` loads 15 million values of 1,000 zero bytes into one voter. Then 64 readers repeat ranges of 50 MB for 30 s; eight of them
sort, and eight read slowly. In one run on an idle machine, before the changes above, the peak was 3,185 MB after loading and 3,608 MB in all.
Only 41 ranges were served. The likely cause is that all readers are one member, whose slow readers held its share.

## Not bounded

Requests that were still being received, and unread etcd responses below 8 KiB, had no bound for the node. See [heavy-use](heavy-use.md).
