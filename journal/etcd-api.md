# The etcd front end: a translation on grpc-go
Area: clients

## Problem

etcd clients must work unchanged, and the target was twice etcd's rate for puts and linearizable reads with the same client.

## Finding the differences

The front end only converts messages; the service implements the semantics. A seeded test sends the same requests to etcd 3.7.4 and
to peerlog. What it and the outside programs found:

| Finding | Outcome |
|---|---|
| A put with an unknown lease and `ignore_value` on a missing key: etcd reports the lease, peerlog reported the key | Fixed |
| `etcdctl endpoint status` divides by the database size, and crashed on 0 | `Status` reports the log's size |
| etcd omits the lease from `keys_only` results, and the previous value at the compacted revision | peerlog keeps them; the test ignores them |
| With a sort target and order `NONE`, etcd accepts a streamed range and sorts each page | peerlog refuses it |

Reading etcd's source showed two overlaps of a put and a delete that its check misses. peerlog refuses them, because one log index
holds one version of a key. It also showed that etcd applies a write on the member that answers, so a voter here waits for a forwarded
write before it replies.

etcd's robustness validator replays persisted requests, and silently skips two of its three checks without them. peerlog logs effects.
The test therefore reads the segment files, turns each log index into a transaction, and adds the failed deletes and compactions whose
fate effects cannot show. It then alters one event and one past read, and requires both checks to fail.

The Lock and Election messages are generated in etcd's server module. Seven structs with field tags have the same wire format and
avoid both that dependency and a code generator. The tests call them with etcd's generated client.

## Speed

The first comparison had linearizable reads at 0.64 times etcd's rate and puts at 1.53 times. I had assumed that a faster store would
carry the reads. The profile showed the store at 8% of the leader's CPU, the service's goroutine, contexts and timer for each read at
about 25%, and gRPC at about half.

The table gives the CPU of all servers per request: `etcdbench -systems peerlog -voters 3 -keys 20000 -duration 10s`, one run each.
The 32-vCPU machine had a load average of 70 to 220, so rates were not comparable, and even the CPU figures vary by 10% or more.

| Server | Linearizable get, µs | Put, µs |
|---|---|---|
| grpc-go, a goroutine for each read in the service | 99, 101 | 82 |
| **grpc-go, single-key reads batched** | 75 | |
| The same with 2,048 stream workers instead of 256 | 84 | |
| The same with 2,048 workers and `GOGC=400` | 62 | |
| `experiments/grpcserver`, reads not batched | 71 | |
| `experiments/grpcserver`, reads batched | 35 | 60 |
| etcd with `GOGC=400`, for scale (separate runs; the put figure with 10,000 watchers) | 94, 104 | 250 |

The last two peerlog rows ran after nodes got a minimum heap size, so compare them with the `GOGC=400` row. clientv3 itself used 55 to
77 µs per request in these runs.

**Read batching** (`internal/server/service/read_batch.go`) lets single-key reads share one confirmation and one goroutine for 16 reads. It
serves the native front end too.

**A custom gRPC server** on `x/net/http2`'s framer decodes a unary call on the connection's reader and encodes the reply on its writer,
with no goroutine for the call. It roughly halved the server's CPU for a read. It passed the compatibility tests, a fuzzer, and manual
checks with grpc-js and Python's gRPC, with and without TLS. It lost anyway: it is about 1,000 lines of HTTP/2 that every language's
client would depend on, it solves nothing particular to peerlog, and a caller who needs the highest rate has the native client. It is
in `experiments/grpcserver`, tested against grpc-go. The commit "Serve etcd's unary calls without a goroutine each" shows it in use.

With grpc-go the arithmetic limits the gain for reads when client and servers share their cores: (65 + 100) / (65 + 62) is 1.3 times
etcd, against 1.65 with the custom server.

The final code, with `etcdbench -rounds 1 -duration 3s -keys 20000` (7 voters, one run, load average 37 to 45):

| Workload | etcd, per second | peerlog, per second | Ratio | Server CPU, etcd / peerlog, µs |
|---|---|---|---|---|
| Put | 11,507 | 22,216 | 1.93 | 504 / 231 |
| Linearizable get | 17,305 | 31,003 | 1.79 | 145 / 123 |

Both miss the target of 2. etcd ran with `GOMAXPROCS=8`, as in its fastest earlier write measurements, which may hold back its reads.

On an idle machine both ratios are above 2.5 ([figures](first-release-figures.md#through-the-etcd-api-7-voters)), so that run measured the contention for cores more than the servers.

## The worst gaps

Timing every operation on both APIs (3 voters, 10,000 watchers, 100,000 leases, idle 32-core machine) found two. Figures are operations
per second in three runs of 1 s, alternating before and after.

| Workload | Before | After | etcd |
|---|---|---|---|
| First 100 keys of a long range, etcd API, 15 million keys | 13 (one run; p50 1,060 ms) | 3,382 / 3,610 / 3,515 (p50 4.4 ms) | not run |
| The same, 100,000 keys | 1,601 / 2,099 / 2,068 | 3,608 / 3,615 / 3,834 | 1,638 / 1,731 / 1,942 |
| Renewal, etcd API | 32,432 / 66,044 / 69,355 | 86,668 / 101,100 / 99,149 | 65,880 / 79,113 / 75,878 |
| Renewal, Go client | 58,000 / 72,387 / 66,147 | 128,932 / 152,065 / 148,972 | |

**Counting.** An etcd `Range` reports the count of its whole range even with a limit, so every page scanned all the remaining keys. The
inner nodes of the key index now hold subtree counts. They count tombstones too, so updates and deletes still do not touch the tree; a
count subtracts the recent tombstones and undoes the changes after its log index from the history (`keyindex/count.go`). A range inside a
writing transaction, or with a sort order other than by key, still scans.

**Renewals.** Two thirds of the evaluator's time went into reading the lease record, mostly decompressing its 16 KiB block. The leader now
keeps the records that it wrote in a map, bounded by the limit of one million leases. A new leader reads each from the store once.

**Still open: a range of 100 keys** runs at about 0.75 times etcd's rate through either API, with 16 concurrent requests. One takes 4 ms
but only 0.7 to 1 ms of the servers' CPU in a run of its own, so it mostly waits. Reading the values during the scan, instead of with one
`Get` each, did not help: 3,557-3,625 against 3,649-3,772 per second through the etcd API. A profile shows some contention on the slots
of the block cache (`datafile/value_reader.go`), which is the next thing to try.
