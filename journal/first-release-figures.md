# Figures of the first release
Area: testing

[docs/performance.md](../docs/performance.md) has the current figures.

These are the measurements of protocol version 1 (commit `96579a4`), as its manual gave them. They predate [one round trip](round-trip.md),
[the new feed](feed-neighbors.md) and [the leader's queue](write-queue.md). [docs/performance.md](../docs/performance.md) has the current figures.

Three definitions have changed since, so do not compare these tables with newer ones directly. The floor here is the path through the leader and its
quorum, not the round trip to the nearest majority. Lag counts only while a node has a connected path to a voter, which [hid most of it](lag-rule.md).
The targets are those of that release.

Unless a section says otherwise, every node and the load generator share one otherwise idle virtual machine: 32 AMD EPYC cores, 125 GB
of memory, one virtual disk with ext4, and loopback. Writes are synced, values are 1 KB, and the generators check every answer. A cell is
the median of three runs, with the range in parentheses. The machine's host has other tenants, so compare figures only within one table.
A target is a design goal for the reference deployment: 7 voters in three sites, 240 read-only nodes and 30,000 writes/s.

## Normal load

```sh
go build ./cmd/peerlog
scripts/bench-local.sh ./peerlog "--relays 0 --followers 4 --site-rtt 20ms,30ms,45ms" --rate 30000 --duration 12s
```

7 voters in three simulated sites and 4 followers, without churn; the 60,000/s runs last 8 s. The load is open loop, so latency counts
from the scheduled time: 70% puts, 25% compare-and-swap, 5% lock operations and one linearizable read per five writes, with JSON-like
values. The network floor is 21.2 to 22.0 ms. No run had an error, a violation or an election. The baseline is commit `04872b86`.

| Measure | 30,000 writes/s | Baseline | 60,000 writes/s | Baseline |
|---|---|---|---|---|
| Write p50, ms | 24.0 (23.8-24.6) | 26 (26-31) | 24.9 (24.6-25.4) | 39 (35-115) |
| Write p99, ms | 27.5 (27.0-30.4) | 44 (40-134) | 31.7 (30.6-33.8) | 163 (96-397) |
| Write p99.9, ms | 33 (31-41) | 79 (49-178) | 37 (37-40) | 183 (121-411) |
| Longest gap between acknowledgements, ms | 24 in every run | 49 (24-81) | 25 (23-25) | 70 (63-120) |
| Read p99, ms | 26.5 (26.2-27.8) | 38 (35-85) | 27.9 (27.8-29.4) | 89 (66-190) |
| Leader's CPU, µs per write | 64 (61-67) | 162 (152-178) | 40 (38-40) | 143 (134-149) |
| Another voter's | 22 (21-23) | 29 (28-37) | 11.5 (11.2-11.6) | 16 (15-16) |
| A follower's | 4.1 (3.8-4.4) | 15 (15-23) | 3.1 (2.9-3.2) | 12 (11-13) |

Faults in 8 s runs without followers, sent as signals to the processes in `cluster.json`:

| Fault | Result, with no failed operation |
|---|---|
| A voter that does not lead is stopped for 2 s, at 30,000/s | p99 27.0 (27.0-28.3) ms |
| The leader is killed, at 60,000/s | Writes resume after 433 (429-478) ms. p99.9 is 475 (458-515) ms, so the backlog adds about 40 ms. |

## Failover

```sh
go run ./cmd/chaos --scenario leader-failure --size large --write-rate 30000 --duration 40s
```

The gap between acknowledgements at 30,000 writes/s in three simulated sites. No caller saw an error.

| Fault of the leader | Trials in three runs | p50, ms | p90, ms | Longest, ms | Target |
|---|---|---|---|---|---|
| Killed, paused, cut off or silently readdressed | 72 | 424 (423-442) | 480 (465-499) | 870 | p90 700 ms, longest 1.5 s |
| Planned handover or shutdown | 30 | 60 (59-61) | 65 (62-71) | 72 | 190 ms |

## Against etcd and Dragonboat

```sh
cd compat/peerbench && go run . -duration 3s   # and with -incompressible
```

Seven replicas of each system take the same puts in turn, on a million keys with a Zipf distribution. The maximum is the best rate of a
closed loop with 512 to 32,768 puts in flight, no error and a p99 of at most 100 ms. These are bursts of 3 s, and a sample of keys is read back.
peerlog runs with its defaults. etcd 3.7.4 is tuned and has no TLS. Dragonboat v4 is a library: here it has no clients, TLS, deduplication or
snapshots, its state is a map in memory, and its leader's CPU includes the load generator.

| | Maximum, thousands/s | Leader's CPU, µs per put | All servers' CPU | Maximum, incompressible | p99 at 30,000/s, ms |
|---|---|---|---|---|---|
| **peerlog** | 458 (431-461) | 12.1 (11.7-12.4) | 25 (24-26) | 189 (148-256) | 5.3 (4.8-5.5) |
| Dragonboat with Snappy | 287 (273-302) | 17.7 (17.0-18.8) | 49 (47-51) | 188 (177-209) | 4.6 (4.6-4.9) |
| Dragonboat | 224 (213-241) | 18.7 (16.9-21.2) | 46 (41-52) | 188 (152-254) | 5.2 (4.8-5.2) |
| etcd, 16 puts per transaction | 68 (65-68) | 58 (58-59) | 185 (184-188) | 68 (65-71) | 37 (32-41) |
| etcd | 34 (32-38) | 162 (149-167) | 395 (356-400) | 37 (36-38) | 175 (76-205) |

Values are JSON-like except in the one column. peerlog reaches 13 times etcd's rate, or 6.8 times with batches, against a target of 6.
It misses both targets against Dragonboat: its rate is 1.6 times as high instead of 2, and its leader uses 0.68 times the CPU instead of 0.5.
The leader also serves clients and encrypts six copies. With incompressible values the two are equal, close to the [limit of the shared
disk](#roofline), at 5.1 times etcd's rate or 2.8 times with batches.

## Maximum rate of one client

```sh
scripts/bench-local.sh ./peerlog "--relays 0" --rate 0 --duration 3s --puts-only
```

The highest open-loop rate of JSON-like puts from one Go client to 7 voters that held for 3 s with no error and a p99 of at most 100 ms:

| | peerlog | Baseline |
|---|---|---|
| Thousands of puts per second | 303 (165-320) | 73 (69-80) |
| p99, ms | 42 (14-49) | 80 (53-81) |
| Leader's CPU, µs per put | 13.6 (12.6-17.3) | 53 (48-57) |
| Another voter's | 3.7 (2.6-4.7) | 28 (24-30) |

One goroutine submits at most about 320,000 puts/s, so higher rates need several. These are burst rates: retention does not have to keep up in
that time. The search is sensitive to stalls, and this machine sometimes slows down after seven voters have written tens of gigabytes
to its one disk; the cause is not known.

## Roofline

The least work for one put of a 1 KB JSON-like value among 7 voters. The request has 1,090 bytes and its log record 345. The estimates
use these rates of one 2.6 GHz core: AES-GCM 2.6 GB/s (`go test -bench AESGCM crypto/cipher`), batch encoding 1.45 µs per value
(`go test -bench Codec ./internal/format/record`), a synced file write 1 µs of CPU per KB (`dd bs=256k oflag=dsync`), and from profiles 0.4 µs
per KB for the kernel to receive and 1 µs to send over loopback.

| µs per put | Leader | Another voter, or a follower without children |
|---|---|---|
| Receive and decrypt | 0.9 | 0.3 |
| Look up the key | 0.4 | |
| Compress and checksum | 1.5 | |
| Encrypt and send six copies | 2.9 | |
| Write and sync the log | 0.3 | 0.3 |
| Update the index | 0.9 | 0.9 |
| **Floor** | **6.9**, or 18,000 cycles | **1.5**, or 3,900 cycles |
| Floor with incompressible values | 13.5 | 2.9 |
| Measured at the maximum rate | 2.0 times the floor | 2.5 times |
| Read and write system calls, at the maximum rate / at 30,000/s | 0.06 / 1.0 | 0.013 / 0.23; a follower 0.014 at 30,000/s |
| Bytes to the disk / to the network | 345 / 2,070 | 345 / almost none |
| Copies of the value in user space, besides decryption and encryption | 4 plain, 3 compressed, and 3 for each voter | 4 compressed |
| Allocations | 6.5, of 3.2 KB in all | Only per batch |

The disk, at 1.4 to 1.8 GB/s, limits seven voters on one machine to about 700,000 puts/s, or 220,000 of incompressible values. At the
normal load a batch holds only about 40 writes, so wake-ups and system calls cost far more than the writes themselves.

## Overload

```sh
scripts/bench-overload.sh ./peerlog "--relays 0" 4 200000
```

| Offered by four clients for 10 s | Committed, thousands per second | Highest peak memory of a voter |
|---|---|---|
| 380,000 puts/s, about the capacity | 324 (320-377) | 1.2 (1.0-1.2) GB |
| 800,000 puts/s | 323 (304-325) | 1.7 (1.7-1.9) GB |

Run by run, goodput at twice the capacity was 81%, 101% and 100%, against a target of 90%. There was no election. These writes have no deadline, so the excess waits in the
client, for seconds, and fails with `ErrOverloaded` once it holds 256 MiB. Later versions refuse writes that have a deadline early.

## Compression

`batch_compression` selects the codec of the values in the log. With 7 voters and JSON-like values:

| | `none` | `s2`, the default | `zstd` |
|---|---|---|---|
| Bytes per put, on each disk and link | 1,086 | 343 | 205 |
| Write p99 at the normal load, ms | 28.6 (27.7-28.8) | 26.8 (26.5-38.1) | 27.1 (27.0-27.4) |
| Leader's CPU at the normal load, µs per write | 67 (65-69) | 64 (63-78) | 71 (69-72) |
| Thousands of puts per second from one saturating client | 273 (174-281) | 304 (145-327) | 248 (233-265) |

Use `zstd` when the links between sites or to followers are the limit. A block that does not shrink is stored as it is, whatever the setting.
[batch-format.md](batch-format.md#none-s2-or-zstd-in-a-cluster) has the commands.

## Through the etcd API, 7 voters

```sh
cd compat && go run ./cmd/etcdbench -duration 3s -incompressible
```

1,000 concurrent requests over 14 clients, on 100,000 keys with a Zipf distribution. gRPC clients connect to the leader. etcd is 3.7.4 with
the tuning in `compat/internal/cluster/etcd.go`, which includes `GOMAXPROCS=8`; more cores may suit its reads, which was not measured.
peerlog's voters always use TLS; etcd's do not here.

| | etcd | peerlog, etcd API | peerlog, Go client |
|---|---|---|---|
| Puts, thousands per second | 34 (34-36) | 109 (107-109) | 145 (138-151) |
| p99, ms | 59 (52-65) | 19 (18-19) | 14 (12-14) |
| CPU of all servers, µs per put | 393 (393-399) | 135 (135-138) | 68 (66-71) |
| Linearizable gets, thousands per second | 52 (51-54) | 166 (154-173) | 244 (241-251) |
| p99, ms | 37 (35-38) | 18 (17-20) | 11 (11-11) |
| CPU of all servers, µs per get | 107 (102-107) | 88 (84-94) | 52 (51-53) |

With the same client, peerlog had 3.0 to 3.2 times etcd's rate for puts and 2.9 to 3.3 times for gets, run by run. The target is 2.
1,000 blocking callers do not reach the Go client's maximum rate.

## Every operation, 3 voters

```sh
cd compat
FLAGS="-voters 3 -duration 1s -warm-up 300ms -watchers 10000 -leases 100000 -workloads all"
go run ./cmd/etcdbench $FLAGS
go run ./cmd/etcdbench $FLAGS -systems peerlog -keys 15000000
```

Thousands of operations per second, with 10,000 watchers and 100,000 leases, and JSON-like values. The small store has 100,000 keys and
the large one 15 million. `range` and `page` have 16 concurrent requests, and the others 1,000. Each run measures
only 1 s, and all data is in the page cache, so these are burst rates that leave out disk reads and the long-term cost of retention.

| Workload | etcd, small | etcd API, small | etcd API, large | Go client, small | Go client, large |
|---|---|---|---|---|---|
| `put` | 38 (33-40) | 113 (106-115) | 113 (111-116) | 160 (156-169) | 164 (144-169) |
| `get`, linearizable | 61 (54-64) | 156 (154-166) | 165 (162-166) | 223 (220-228) | 228 (212-230) |
| `get-local` | 85 (83-88) | 163 (161-166) | 172 (171-175) | 215 (210-225) | 220 (214-231) |
| `get-uniform`, linearizable | 59 (56-59) | 148 (144-156) | 159 (158-160) | 222 (213-225) | 216 (204-234) |
| `range` of 100 keys | 5.3 (5.2-5.7) | 6.6 (6.5-6.8) | 7.2 (7.1-7.7) | 6.8 (6.8-6.8) | 8.5 (8.2-8.7) |
| `page`: the first 100 keys of a long range | 2.0 (1.9-2.1) | 6.9 (6.8-7.2) | 7.1 (6.3-7.4) | 7.0 (6.3-7.1) | 7.9 (7.2-8.0) |
| `cas` | 32 (28-33) | 107 (98-108) | 90 (88-109) | 161 (161-174) | 164 (163-185) |
| `delete`: put and delete | 22 (21-23) | 62 (60-67) | 69 (64-69) | 87 (85-94) | 88 (86-98) |
| `append` | none | none | none | 197 (188-207) | 210 (198-211) |
| `lease`: grant and revoke | 1.2 (1.2-1.3) | 52 (50-56) | 55 (54-56) | 63 (62-67) | 64 (59-64) |
| `renew` | 76 (75-78) | 102 (98-103) | 102 (96-107) | 156 (153-165) | 167 (153-168) |
| `lock`: lock and unlock | 18 (17-18) | 45 (41-48) | 47 (46-47) | 47 (47-53) | 48 (46-52) |
| `watch`: put and receive its event | 36 (32-37) | 64 (63-66) | 61 (60-68) | 128 (127-131) | 129 (121-134) |

One call of the command-line client, including the process start and the connection, takes this many milliseconds (p50):

| Workload | `etcdctl` to etcd | `etcdctl`, small | `etcdctl`, large | `peerlog`, small | `peerlog`, large |
|---|---|---|---|---|---|
| `cli-put` | 16 (15-17) | 17 (16-17) | 15 (14-17) | 26 (23-26) | 24 (22-24) |
| `cli-get` | 16 (14-17) | 16 (16-16) | 15 (15-18) | 23 (21-33) | 24 (21-24) |

peerlog's own command-line client is slower than `etcdctl`, which uses no TLS here:
after a process start of about 13 ms, it spends about 2 ms on its certificate, 4 ms on mutual TLS and the hello, and for a write 2 ms on its session.

## A fleet on one machine

```sh
DURATION=10s scripts/bench-fleet.sh ./peerlog 40 200 10000 30000 60000   # followers, leaves, rates
```

7 voters, 2 relays and one process per read-only node, a fifth of them relay-only, with no added delay or churn. Each rate runs for
10 s with JSON-like values, the first right after the fleet starts. No run had an error, a violation or an election. Lag is the p99
of the worst node, whose target is 250 ms.

| Followers + leaves | Offered writes/s | Achieved, thousands | Write p99, ms | Follower lag, ms | Leaf lag, ms |
|---|---|---|---|---|---|
| 40 + 200 | 10,000 | 10.0 | 46 (43-145) | 109 (84-276) | 215 (202-367) |
| | 30,000 | 29.9 | 39 (32-80) | 86 (72-129) | 161 (155-206) |
| | 60,000 | 59.6 (52.0-59.9) | 514 (111-2,359) | 1,647 (225-3,801) | 1,761 (328-4,293) |
| 240 + 0 | 2,000 | 2.0 | 211 (191-222) | 1,532 (1,335-1,581) | |
| | 10,000 | 9.9 | 250 (127-717) | 1,384 (1,352-5,374) | |
| | 20,000 | 13.6 (12.4-19.3) | 9,765 (2,556-11,928) | 9,830 (8,454-12,190) | |
| 40 + 960 | 10,000 | 9.7 | 1,319 (1,172-1,352) | 1,696 (1,221-2,114) | 1,974 (1,417-2,458) |
| | 30,000 | 28.9 (28.5-28.9) | 1,131 (758-1,516) | 1,688 (1,638-2,523) | 2,277 (2,179-2,998) |

One machine meets the lag target only with 40 + 200 nodes, up to 30,000 writes/s. With 1,000 nodes its cores are the limit: a bare UDP
echo on loopback had a p99 of 54 to 553 ms. With 240 followers the likely limit is its one disk, which they ask for 12,000 syncs a second;
that was not isolated. The three fleets were ready 2.6, 8.1 and 13 s after a cold start.

| Mean per node at 30,000 writes/s | 40 + 200 | 40 + 960 |
|---|---|---|
| Relay | 0.94 cores, 67 MB, 297 Mbit/s out | 0.47 cores, 184 MB, 265 Mbit/s out |
| Follower | 0.19 cores (the busiest 0.25), 324 MB | 0.16 cores (the busiest 0.22), 362 MB |
| Leaf, with under 1 MB of data | 0.025 cores, 30 MB | 0.017 cores, 31 MB |

A saturated machine forms larger batches, so its CPU figures are lower and say nothing about the leader's cost. At 10,000 writes/s the
leader sent 180 Mbit/s with no fleet, 177 with 240 nodes and 217 with 1,000. The cause of that last rise is not known.

A leaf that held 64 MB and took 3,000 writes/s of incompressible values for 2 minutes peaked at 93 MB (one run, on 8 cores).

### Under churn

```sh
go run ./cmd/chaos --scenario reference --size large --seed N   # 4, 8 and 12
```

40 followers and 200 leaves at 2,000 writes/s, with the delays, links and faults of [`reference`](../internal/testkit/chaos/doc.go).

| Measure | Result | Target |
|---|---|---|
| Write p99 above the configured floor, worst site | 19 (18-19) ms, including the proxy's own delay | 15 ms |
| Write p99.9 above it | 31 (27-33) ms | 50 ms |
| Longest gap between acknowledgements; elections | 19 (18-21) ms; 0 | 150 ms; 0 |
| Lag p99 of the worst node, on a connected path | 160 (156-176) ms | 250 ms |
| Node time on a connected path; within 250 ms of lag | 68% (66-68); 87% (86-87), with 10% offline | |
| Slowest resumption after an address change that the node sees | 815 (661-822) ms | 1 s |
| The same after a silent one | 2.1 (2.0-2.2) s | 3 s |
| The same after all nodes redial at once | 1.4 (1.3-1.7) s | |

## Three sites

```sh
peerlog init --inventory inventory.toml --dir cluster
peerlog bench host --inventory inventory.toml --plan scripts/plans/fleet.toml --dir cluster --seed 111 --output records --host NAME
peerlog bench report records --plots plots
```

Seven voters, placed 3/2/2 with the leader in site A, and one load generator for each site ran on AMD EPYC virtual machines of their
own, with 4 or 8 cores. Round trips were 20 ms (A-B), 30 ms (A-C) and 45 ms (B-C). Followers had 1 Gbit/s links and leaves 10 Mbit/s with
80 ms, and a fifth of both used only relays. Under churn each of them changes address once a minute and is offline a tenth of the time.
Values are JSON-like, the rate is 30,000 writes/s and a row is one run, unless it says otherwise.
[Package `sitebench`](../internal/tools/sitebench/doc.go) defines the figures, apart from the floor and the rule for lag.

The machines had other tenants, and their traffic crossed userspace tunnels with an MTU of 60,000. **Echo** is a bare UDP packet along
a write's path during the same run, so it shows what the machines and their network add under that load.

### 30 minutes under churn

40 followers and 200 leaves on 20 machines, three relays, 15 million preloaded keys, and 4 GB of retention on the voters. Site B's voters
had 1 Gbit/s links. 54 million writes passed with no error, violation or election. In ms:

| Clients in | Floor | p50 | p99 | p99.9 | Longest gap | Echo p50 | Echo p99 | Echo p99.9 |
|---|---|---|---|---|---|---|---|---|
| A | 20 | 32 | **54** | 120 | 202 | 27 | 44 | 127 |
| B | 37 | 50 | **72** | 142 | 123 | 45 | 63 | 133 |
| C | 47 | 60 | **82** | 157 | 205 | 55 | 73 | 173 |

![Write latency in each second of the 30 minutes, for each client site, with the faults marked](latency.svg)

**The p99 is 34 to 35 ms above the floor, which misses the target of 15.** The p99.9 (100 to 109 above, against 50) and the longest gap
(against 150) miss too. The echo alone exceeds all three limits: its p99 is 24 to 26 ms above the floor, and writes add 9 to 10 ms to that.
Each of the six gaps over 150 ms coincided with an echo of over 150 ms. Slow seconds without a slow echo recur every 230 s, the period
of the voters' log cleaning.

The fleet is not the cause. On the same machines with no read-only node and a small store, the p99 was 28 to 38 ms above the floor (40 s). At
30 writes/s the echo's p99 was still 10 to 21 ms above it (60 s). A quiet network was not measured.

| Measure | Result | Target |
|---|---|---|
| Lag p99 while connected (75 to 80% of the time) | Median follower 92 ms, median leaf 187 ms. 229 of 240 nodes were within 250 ms; the worst had 41 s. | 250 ms on every node: missed |
| The same in a minute with no churn | Worst follower 139 ms, worst leaf 268 ms; 238 nodes within 250 ms | missed by two leaves |
| Feed resumes after an address change that the node sees (3,259) | p50 0.39 s, p99 1.2 s, maximum 38 s | 1 s: missed in the tail |
| After a silent one (3,154) | p50 1.2 s, p99 3.5 s, maximum 8.5 s | 3 s: missed in the tail |
| An erased node is current again | Voter 106 s; follower 299 s, while itself under churn | |

A node counts as connected 3 s after an outage, so a longer catch-up counts as lag. The 11 nodes that missed were three of the four busiest
leaves, six relay-only followers and two other followers. Neither snapshot filled its link.

| Role | Cores, mean (maximum) | Peak memory, MB | Egress, Mbit/s |
|---|---|---|---|
| Leader | 2.5 | 3,445 | 490 |
| Another voter | 1.0 (1.1) | 3,036 | 224 (243) |
| Relay | 0.39 (0.46) | 63 | 268 (286) |
| Follower | 0.35 (0.42) | 2,787 | 42 (80) |
| Leaf | 0.03 (0.07) | 85 | under 0.1 |

### Higher rates and failures

The same cluster went on, still under churn. Latencies are in ms above the floor, for clients in A / B / C:

| Load | p99 | Echo p99 | Leader | Lag p99 of the median follower; leaf |
|---|---|---|---|---|
| 60,000/s, 2 minutes (target: 50) | 66 / 68 / 118 | 31 / 35 / 42 | 3.0 cores, 958 Mbit/s | 354 ms; 247 ms |
| 30,000/s incompressible, 2 minutes | 70 / 70 / 71 | 52 / 51 / 51 | 2.7 cores, 1,388 Mbit/s | 3.2 s; 365 ms |

Both miss their targets, with no error or election. The largest leaf then reached 122 and 151 MB, above its target of 100.
60,000 incompressible writes/s did not hold: they need 2.8 Gbit/s from the leader, which sent 1.8. It committed 44,000/s and refused
150,000 writes in 25 s. Plain TCP from that machine to the six other voters, with no other load, reached 3.2 Gbit/s.

| Fault at 30,000/s | Longest gap in acknowledgements, on the worst client | Errors |
|---|---|---|
| Leader killed 25 times and paused 25 times | median 529 ms, p90 598 ms, maximum 783 ms (targets: p90 700, maximum 1,500) | 0 |
| Every node of the leader's site paused for 10 s | 648 ms | 0 |
| Every node of site B killed | 632 ms | 0 |

At the end all 15 million keys matched the acknowledged writes, and all 247 state hashes matched. `peerlog verify` took 9 minutes.

### With 1,500-byte packets and 0.1% loss

This run and those below used slightly earlier builds. Loss was in each direction between sites. Three runs of 40 s under churn, with 6 followers and 30 leaves (the last phase of
`steps.toml`), held the rate with no error, violation or election. In ms:

| Clients in | Floor | p50 | p99 | p99.9 | Echo p99 |
|---|---|---|---|---|---|
| A | 21 | 27-28 | 40-47 | 49-97 | 33-35 |
| B | 39 | 46-47 | 74-78 | 89-112 | 50-52 |
| C | 49-50 | 59-60 | 113-125 | 131-170 | 64-66 |

A quorum hides one voter's retransmission. A remote client has one TCP connection, which loses about 7 packets a second at this rate,
so its p99 grows by one or two of its round trips. On such links, run busy clients in the leader's site.

### 240 full copies

`full.toml`, with a million keys. The followers shared 240 cores on 135 machines, and the 100 that had a single core fed one child each.
No run had an error, a violation or an election, and the leader used 2.2 to 2.3 cores.

| Run | Relays | Write p99 above the floor (echo's), ms | Lag p99, median follower | Followers within 250 ms |
|---|---|---|---|---|
| No churn, 30 s | 2 | 25-26 (17-23) | 119 ms | 202 |
| Churn and a mass redial, 5 minutes | 2 | 28-30 (22-25) | 5.5 s | 42 |
| Churn and a mass redial, 150 s | 6 | 21-23 (17-20) | 770 ms | 89 |
| Incompressible, no churn, 30 s | 2 | 72-74 (57-68) | 6.8 s | 6 |

This misses the lag target; the worst follower was 17 to 260 s behind. Two relays were saturated: each machine carried at most
2.1 Gbit/s, and the relay-only followers need 3.5 Gbit/s before any catch-up. With six, what remains is the time to catch up after
an outage, which exceeded 3 s in half of the cases. Incompressible values need 56 Gbit/s in all, and the machines delivered 37.
After the run with six relays all 247 state hashes were equal. That build had an [experiment](deployment.md#tried-no-pacing-between-followers-of-one-site)
that showed no gain.

### 1,000 read-only nodes

`thousand.toml`: 40 followers and 960 leaves under churn, with a million keys and two relays. The leader's cost, in three alternating
runs of 20 s with the fleet on 103 machines, meets the target of 10% at the median; the CPU of one pair differed by 11%.

| Read-only nodes | Leader's cores | Leader's egress, Mbit/s | Another voter's cores | Its egress, Mbit/s | A relay |
|---|---|---|---|---|---|
| 0 | 1.95 (1.92-2.00) | 483 (482-483) | 0.64 | 0.4 | 0.28 cores, 34 MB when fresh |
| 1,000 | 2.02 (1.94-2.14) | 484 (481-488) | 0.85 | 217 | 0.53 cores, 153 MB |

In 2 minutes with the fleet on 135 machines, no operation failed and no answer was wrong:

| Measure | Result |
|---|---|
| Longest gap in acknowledgements | 31 ms at a mass redial, 153 ms at a handover, 532 ms when the leader was killed |
| Lag p99 of the median node | follower 82 ms, leaf 186 ms. 749 nodes were within 250 ms and 970 within 1 s. |
| Feed resumes after an address change, p50 / p99 | seen 0.43 / 2.1 s, silent 1.5 / 4.0 s |
| Follower with 24 leaves; leaf | 0.37 cores and 718 MB; 0.02 cores and 48 MB |
| State hashes | 1,003 equal. 4 were unknown, after timeouts and at a relay's [circuit limit](../docs/sizing.md#feed-servers). |

## Separate machines

Seven voters (8 cores each), a follower and a load generator ran on separate virtual machines, with round trips of 20, 30 and 45 ms and
`retention_bytes` at 4 GB. Their traffic crossed userspace tunnels with an MTU of 60,000, and plain TCP between two machines ranged from
34 to 285 MB/s. Each row is one run. The load is `peerlog bench --rate 30000`; the 15 GB store comes from
`--preload --keys 15000000 --incompressible --keep-keys`.

| Measure | Result |
|---|---|
| Restart of all voters after SIGKILL, 15 GB, page cache dropped | ready in 4.0 to 4.9 s |
| 15.9 GB snapshot to an erased follower under load, 800 Mbit/s link | 97 to 98 MB/s, installed after 222 s; resumed after a 5 s cut and a SIGKILL with a new port |
| 15.8 GB snapshot to an erased voter under load | installed after 187 s and ready 32 s later; resumed after a SIGKILL |
| 41 random partitions, pauses and power losses (3 of all voters) in 8 minutes, at 15,000 writes/s | 7.2 million writes, no error or violation, equal hashes; longest gap 2.1 s |

## Retention

```sh
scripts/soak-retention.sh ./peerlog DIRECTORY 22000 8192 100 23
```

414 GB of incompressible 8 KiB values went through three voters on one 8-core machine in 38 minutes (one run), with 2 GB of retention and
a million live keys. No operation failed. Each voter's disk use stayed between 3.2 and 3.9 GB, and its memory between 736 and 807 MB.
Latency was not flat: p99 was 774 ms in the first round, 16 to 28 ms in the next twelve and 33 to 51 ms in the last ten. A fresh cluster on
the same machine then measured 34 to 36 ms, so part of that rise came from the host.

### With 15 million keys

```sh
peerlog bench --preload --keys 15000000 --keep-keys --rate 30000 --duration 300s --incompressible
```

A single voter, so that no quorum hides its pauses, takes the normal mix while it cleans and writes checkpoints. A second client measures
p99 over each 10 s. A row is one run, and starts up to 20 s after the preload.

| Load | Machine | p99 of each 10 s | Memory |
|---|---|---|---|
| 30,000/s, incompressible, 4 GB of retention | 8 cores, 24 GB of disk | 2.4 to 6.1 ms in 15 intervals, then 11 to 14 ms in the last three sampled | 3.1 GB |
| 60,000/s, JSON-like, 2 GB of retention | 8 cores | 39 to 50 ms in five intervals, while cleaning caught up | 3.0 GB |
| The same | 32 cores, shared with other work | 5 to 14 ms in 10 intervals | 2.9 GB |
| The same while `peerlog backup` saves 5.6 GB to the same disk | 32 cores, shared | 8 to 13 ms in four intervals, then 36 to 394 ms in four | 2.9 GB |

Take backups from a follower or a voter that does not lead, with `--node`. The preload on the 24 GB disk outran cleaning, and was
[slowed](../docs/operations.md#retention) for seconds at a time.

## Components

Each of these names its own machine and load.

### The store

One process writes batches to the log, syncs and applies them, with 40-byte keys and 1 KiB JSON values that compress about 3.7 times.
CPU includes generating and compressing the batches. Each range covers three runs on a 32-core AMD EPYC virtual machine that other
work had overloaded (load average 50 to 400), so rates are lower bounds and the tails include scheduling delay.

| | 15 million keys, 2 GiB retention | Leaf, 63,000 keys |
|---|---|---|
| Writes/s, uniform keys | 325,000-435,000 | 313,000-404,000 |
| Apply per write, at that rate | 0.9-1.0 µs | 0.6-0.8 µs |
| Apply at 30,000 writes/s, batches of 60 | 1.5-1.6 µs per write; p99 0.3-0.4 ms per batch | |
| Read of one value, cached / from disk | 24-29 µs / 159-182 µs | 14-27 µs, cached |
| Scan with values, keys/s | 146,000-381,000 | 79,000-192,000 |
| Peak resident memory | 2.7 GB | 71-75 MB |
| Restart with little to replay | 5-10 s (six runs) | 0.05-0.12 s |

```sh
go build -C experiments -o ../compare ./pebblestore/compare
./compare -directory big load
./compare -directory big -duration 30s paced zipf leader uniform settle get scan cold-get
./compare -directory leaf -leaf -keys 63000 -duration 10s -rate 500 load paced get scan snapshot uniform
```

### The log and the batch codec

32-vCPU AMD EPYC VM, virtio disk, ext4 without a journal, shared with other work (load average 60 to 290). Ranges cover three runs.

| Operation | Result |
|---|---|
| Append and sync 32 KiB every millisecond, 1 log | p50 0.25-0.46 ms, p99 0.6-1.8 ms |
| The same with 7 logs on one disk | p50 0.49-0.60 ms, p99 2.6-3.0 ms |
| Read 4 KiB of a sealed entry from the page cache | 2.8-3.4 µs; 1.2-1.5 million/s with 8 threads |
| Open 6,260 segments of 64 KiB (the count of a 400 GB log), page cache warm, one run | 90 ms; about 290 bytes of heap per segment |
| Encode a batch, per 1 KB value | JSON-like 0.9-1.0 µs, 292 bytes stored; random 0.55-0.64 µs, 1,073 bytes stored |
| Decode metadata, per change | 0.14-0.20 µs |

```
go test ./internal/storage/wal -run '^$' -bench 'AppendSync/./bytes=32768' -benchtime 4000x
go test ./internal/storage/wal -run '^$' -bench 'Read' -cpu 1,8
go test ./internal/storage/wal -run '^$' -bench 'Open' -benchtime 3x
go test ./internal/format/record -run '^$' -bench Codec
```

### Backup and restore

One million incompressible values of 1 KB, on one 32-core machine that other jobs kept at a load average of 80:
`peerlog backup` took 9.5 s, verification included, and `peerlog restore` to one voter took 12 s.

### Fleet status

Real processes on one 32-core AMD EPYC VM that other jobs kept at a load average of 110 to 130. Each cluster has 7 voters and
2 relays; a tenth of the other nodes are offline and a fifth are relay-only.

| | 40 followers, 200 leaves | 100 followers, 900 leaves |
|---|---|---|
| Command | `chaos --scenario reference --size large --write-rate 2000` | `peerlog dev --followers 100 --leaves 900`, 100 leaves paused |
| Conditions | Round trips of 20 to 45 ms between sites, churn | No added delay, no writes |
| `peerlog status` | 0.24 to 0.32 s (5 runs) | 0.07 to 0.12 s (3 runs) |
| The page, compressed | 16 kB | 40 kB |
| Series in `/fleet/metrics` | 28 | 28 |
| Log lines a minute, over 2 minutes | 0 on voters and relays; 56 on the other 240 nodes together | not measured |

On a simulated network of 1,000 read-only nodes (`go test ./internal/server/fleet -run Bypass -v -fleet-size 1000`), reports cost the
voters 56 kB/s in all, and the leader nothing. One `peerlog status` costs the leader 51 kB, mostly the member list.

### Fault scenarios

One run each of `chaos --scenario NAME --size SIZE --seed N`, on a shared 32-core machine with a load average of 80 to 390.

| Scenario, size, seed | Measure | Result | Limit |
|---|---|---|---|
| `leader-failure`, large, 4 | Gap at 17 leader failures, 30,000 writes/s | p50 460 ms, p90 550 ms, maximum 607 ms | p90 700 ms, maximum 1.5 s |
| | Gap at 6 planned changes | maximum 117 ms | 190 ms |
| `minority-partition`, small, 5 | Refusal of a native write; of an etcd write | maximum 367 ms; 908 ms | 1 s |
| `roaming`, medium, 3 | Resumes after a seen change; a silent one | maximum 684 ms; 2.3 s | 1 s; 3 s |
| `shutdown-race`, small, 3 | Exit after SIGTERM; with something stuck | maximum 283 ms; 8.1 s | 2 s; 10 s |
| `snapshot-contention`, small, 2 | Queueing of heartbeats; share of the link used | p99 28 ms; 98 to 99% | 50 ms; 85% |

Under heavier CPU contention, other runs missed the 150 ms gap and used as little as 42% of the snapshot's link.

### The transport

One stream on loopback, both ends in one process, on a 32-vCPU AMD EPYC VM with a load average of about 80; three runs of
`go test ./internal/network/transport -run '^$' -bench .`

| 64 KiB frames | Direct | Relayed | Through a proxy with a 30 ms round trip |
|---|---|---|---|
| MB/s | 539-641 | 619-663 | 423-427 |
| MB/s, paced | not measured | 526-537 | 348-353 |

A leaf's traffic of 125 KB/s on kernel TCP, over 10 Mbit/s and 80 ms with random packet loss each way, on an 8-core AMD EPYC VM. Three
runs of `sudo ./quic -carrier tcp -loss PERCENT` in `experiments/quic`, alone or with `-backlog 1h` or `-roaming KIND`:

| Loss | 0 | 0.1% | 1% | 5% |
|---|---|---|---|---|
| Delivery time at p99, ms | 53-56 | 127-132 | 199-713 | 300-425 |
| Catch-up, KB/s | 1,183-1,184 | 1,185-1,187 | 1,099-1,120 | 424-492 |
| Longest resume after an address change that the node sees, s | 0.85 | 0.85 | 0.90 | 1.5 |
| The same after a silent change, s | 1.9 | 2.0 | 2.4 | 5.2 |
