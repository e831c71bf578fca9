# Measuring a light user beside heavy ones, and the memory of incomplete requests
Area: clients

All runs were on a shared virtual machine with 32 vCPUs, pinned to 6 to 10 of them, while other jobs kept the load average between 40 and 700.
The command was `chaos --scenario heavy-use --size medium --seed N`, whose limit is the baseline plus 50 ms, or about 80 ms.

## The scenario measured itself

The heavy workers shared a process with the light user and with the proxy that carries the voters' links. Each case now has a process of its own.

| Version | Seed | Highest p99 of all cases | Beside 3,330 workers with request IDs |
|---|---|---|---|
| One process | 1 | 88.9 ms, a violation | 88.9 ms |
| A process for each case | 1 | 72.0 ms | 72.0 ms |
| Smaller batches of expiries | 2 | 47.5 ms | 41.2 ms |
| The same | 3 | 71.4 ms | 45.4 ms |
| A light flow passes a heavy one, on 8 cores | 3 | 86.1 ms, with a baseline of 115 ms | 56.1 ms |
| The same with 6,000 bulk changes, on 8 cores | 3 | 123.3 ms, a violation, with a baseline of 61 ms | 123.3 ms |
| The same, on 8 cores | 2 | 64.0 ms | 64.0 ms |
| The same, on 6 cores, fewer than this size needs | 1 | 80.8 ms, a violation | 80.8 ms |

The fifth and sixth runs were concurrent. Both measured a disk stall near 87 ms, and had their peaks at the same times, so the host probably caused those.
Request IDs remain the case with the least margin, and it shrinks with the cores. The next section has the cause.
The scheduling priority of the runs was raised after the second row, so the gain of the third is not due to the code alone.

- **Expiries.** A batch of expiries was full at 1 MiB, which takes longer to apply than the 25 ms until the next one. It now ends at 4,000 changes of
  leases. Beside 5,000 leases of 10 keys the p99 was 66 ms before, and 37 and 39 ms after. The price is that at most 160,000 such changes expire in a second.
- **The reserve of the commit window.** The 71.4 ms were beside only 333 workers, as the first case of a new leader, whose window is still small. With a full
  window the fair queue does not advance, and only the flow whose turn it was could use the reserve. A light flow now passes it, and its member pays later.
  That case then gave 34 ms. The slow run also had a disk stall of 35 ms, so the cause is not proven.
- **Imports.** With 6,000 bulk changes in flight instead of 3,000, an import reached 150,000 to 185,000 keys/s instead of 85,000 to 106,000. The light user's
  p99 beside it was 36 to 51 ms instead of 33 to 39 ms. The limit stays at 3,000, since the other users pay for the difference.

## Where the light write waits beside 3,330 workers

The case ran alone on 8 cores, at a load average of 120 to 140, with temporary timestamps in the leader. The baseline's p99 was 30 to 33 ms.

| Stage | p50 | p99 |
|---|---|---|
| Interval between arrivals at the leader, which the light user sends every 5 ms | 4.7 to 4.9 ms | 19 to 26 ms |
| From the arrival to the evaluation | 0.5 to 0.7 ms | 12 to 17 ms |
| From there to the commit, which takes 23 and 28 ms with no heavy user | 29 to 32 ms | 50 to 60 ms |

So neither the fair queue nor the commit window holds the write. Every stage waits for a core. The workers are a closed loop of about 45,000 requests/s,
for which their process takes 2.5 cores and the leader 2.6, beside five other nodes and the proxy. In one second of the leader's execution trace, the
encoder, a link and a connection's writer were each runnable for 170 to 200 ms, and up to 16 ms at a time. The one collection in that second marked
for 28 ms, and held 200 goroutines in assists for up to 16 ms, among them the reader of the etcd connection.

| Change | Light user's p99 in each run, in ms | p50 |
|---|---|---|
| None | 85, 85, 66, 81, 48, 66, 54 | 34 to 41 |
| The evaluator submits a full batch of up to 128 KiB itself | 66, 63, 69 | 36 to 39 |
| It yields after each full batch | 85, 71, 57 | 36 to 41 |
| A quarter of the work in a batch | 70, 76, 66 | 37 to 39 |
| All three | 67, 62, 67 | 34 to 36 |
| A forced collection at 60% of the way to the heap's goal, to avoid assists | 65, 63, 67, 70 | 35 to 37 |
| No change, with the workers' process at nice 19, where it completes 16% fewer steps | 55, 39, 60, 49 | 28 to 30 |

No change to the node is distinguishable from the spread of the first row, so none was kept. The last row shows that most of the median's rise is the
load generator's competition for the cores, which a client on another machine does not cause. It was not kept either, since it lightens the workload.
**The case is still marginal at the size medium on 8 cores.** CI uses that size from 16 cores on, which was not measured here.

The whole scenario then gave 56, 54 and 77 ms for this case with seeds 1 to 3. Every other case stayed below 59 ms, except that seed 1 violated the limit
with 89 ms beside 160 watchers. That case gave 36 to 50 ms in six other runs, four of them alone, so its cause is unknown.

## A memory cap without privileges

| Option | Result |
|---|---|
| A cgroup | It needs a delegated hierarchy. |
| `RLIMIT_AS` | Not tried. The Go runtime reserves far more address space than it uses. |
| **`RLIMIT_DATA`** | Chosen. It covers the heap and the key index, and the kernel enforces it. |

The first run killed the leaf at a cap of 256 MiB. With cgo each thread maps a stack of `RLIMIT_STACK`, usually 8 MiB, so the nodes now start with
256 KiB. Pages that a node has returned still count, so the leader mapped about 1.7 GB at a resident peak of 1.3 GB, and the leaf 210 MB at 90 MB. The cap
is therefore loose, and the scenario also checks the resident peak. The leaf's was 90, 93 and 90 of its 100 MB, because the collector's limit left only a
tenth of `memory_bytes` free. It now leaves at least 25 MB, and the peak was 77 to 79 MB in four runs.

The earlier scenario accepted any refusal. Its range compares were all refused, so it never showed that a legal one is served. Each case now names the
refusals that it expects, and a request that is refused as overloaded is repeated until it is served.

## Requests that have arrived in part

A stream of the Go client grows a reservation for each part. It cannot wait for memory, because streams that each hold a part would deadlock. So it discards
the request and refuses it as overloaded.

gRPC reports neither the size of a request nor what it has buffered before the request is complete.

| Option | Verdict |
|---|---|
| `MaxConcurrentStreams` | It bounds one connection, not the node. Lock waiters that fill it would also block their own unlock. |
| Reserve the largest message for each call | A leaf could receive four calls at once, and one paused client would block its member's others. |
| Parse the HTTP/2 frames a second time | Exact, but it must also follow the streams that the server resets. |
| **Count what the socket delivers, less what is decoded** | Chosen. Up to 16 calls of a connection receive at once, and those that wait can be refused singly. |

Small responses are encoded into buffers whose pool belongs to their connection, which so learns when gRPC has sent them.

## Unread input of streams

The limits on streams were no bound: a member's 56,000 request streams of 8 MiB are 470 GB, and each etcd stream can hold a message and a window, 3 MiB.

| Option for the transport | Verdict |
|---|---|
| Reserve the window when a stream opens | Credit is not revocable, so 40 idle streams would use a member's share, and a busy one would get 256 KiB. |
| **Count the bytes that have arrived, and end the stream beyond the share** | Chosen. The client repeats its requests with their IDs. A tunnel counts against its client at both voters. |

Each stream has 4 KiB free, so that a member at its share can still send small requests. That is at most 330 MB for a voter's 80,000 streams.

etcd's streaming calls joined the count of what the socket delivers. Pings and window updates are never decoded, and would add up on a connection that
only watches, so each write to the socket subtracts 256 bytes. The count is therefore too low for a connection that stalls one stream and keeps another busy.
An exact count needs the second parser of HTTP/2 that is rejected above.

## One encoding for all watchers

`cd experiments && go run ./readload -executable PEERLOG -case etcd-watchers -watchers 1000 -puts-per-txn 1 -profile FILE` delivers a million events of
1,000 bytes to the watchers of one prefix, on 50 connections. One run each, of one voter that starts at 35 MB, at a load average near 130:

| API | Watchers | Puts in a transaction | CPU for each delivery | Of that, encoding | Peak memory |
|---|---|---|---|---|---|
| etcd | 1,000 | 1 | 34 µs | 3% | 357 MB |
| etcd | 10,000 | 1 | 23 µs | 4% | 654 MB |
| etcd | 1,000 | 50 | 4.0 µs | 20% | 508 MB |
| Go client | 1,000 | 1 | 26 µs | 5% | 420 MB |
| Go client | 10,000 | 1 | 30 µs | 6% | 829 MB |
| Go client | 1,000 | 50 | 4.2 µs | 13% | 537 MB |

The cost is in each response: system calls, wake-ups and gRPC's framing. A voter collects only after about 270 MB of garbage, which the peaks include.
Sharing was not built. It would save at most a twentieth where delivery is expensive, and 0.8 µs where it is cheap, and
[it would double what the queues hold](read-memory.md#watchers).

## The outcomes of sessions

The leader caches them, 256 MiB at most for each of 100,000 sessions. A member beyond its share now has one write of each session evaluated at a time.
That alone leaves the last outcome of each idle session, up to 6 MiB, so such a session is dropped from the cache and read again when needed.
The share is checked once for each batch, and not for each write.

## Strings as request IDs at 30,000 writes/s

The earlier 26,900/s came from a busy machine. `cd experiments && go run ./idload -executable PEERLOG -kind window` offers 30,000 puts of 1,000 zero bytes a
second to three voters, each with a new string and a window of a minute. No write failed:

| API | Duration | Mean rate | p99 of each 10 s | Leader's memory after the first minute |
|---|---|---|---|---|
| Go client | 100 s | 30,000/s | 15 to 67 ms | 1,245 to 1,299 MB |
| etcd, with `-etcd`, before the priority was raised | 130 s | 29,985/s | 159 to 1,069 ms | 1,265 to 1,446 MB |

A run of 100 million strings in simulated time was abandoned, since it had not reached 10 million after six minutes on that machine.
A second one was stopped after 20 million in 26 minutes, with 3.6 million keys, an index of 559 MB and a heap of 168 MB at both reports.
