# Routing entries to leaves
Area: feed

## Problem

A leaf cost its upstream 2.0 ms of CPU a second, so 1,667 leaves saturated three cores at 30,000 writes/s (commit 5ff527e). A profile gave three causes:

- Each leaf's sender tested every change: 38% of the CPU.
- At three writes a second, chance makes 60% of the leaves [busy](feed-standby.md). Each got 40 index messages and 33 announcements a second.
- A leaf that returned after 6 s replayed everyone's writes, in 40 ms of CPU.

A prototype measured each remedy on a voter with three cores and 1,667 synthetic leaves:

| Variant | Cores (0.9 with no leaves) | Messages/s for a leaf | Lag p99, ms |
|---|---|---|---|
| As released | saturated | 16 to 17 | 434 to 506 |
| Router alone | saturated | 30 to 44 | 152 to 303 |
| No busy leaves alone | saturated | 12 | 247 to 287 |
| No busy leaves, and an index every 500 ms | 2.66 to 2.79 | 6 | 139 to 274 |
| No busy leaves, and the router | 1.94 to 1.97 | 13 | 116 to 124 |
| All three | 1.60 to 1.65 | 6 | 47 to 69 |

## Decisions

| Question | Prototype | Chosen, and why |
|---|---|---|
| What is routed | Each leaf that has connected, with its last 256 matches | Each prefix of the member list, with two million matches in all. A truck may return to any server, a busy prefix needs more than 256, and a prefix that all trucks share is listed once. |
| Member changes, compactions and new clock runs | Every leaf scans the whole range | Every leaf reads that one entry. The router keeps the summary of the entries before it. |
| The end of a range | The leaf's sender reads the last entry | It takes the router's summary, and reads nothing. |
| The standby | Dropped, which raises a failover from 0.25 s to about 1 s | It announces only the leaf's own entries. The upstream sends those at once, so the leaf needs no further index messages to compare the two. |
| Index messages | Every 500 ms | 2,000 a second for each upstream, between 100 and 500 ms for a leaf. A local read that must reflect the client's write to another prefix waits for them, and a small cluster has no reason to make it wait longer. |

So messages without changes remain: a heartbeat and an index, each twice a second, and the leaf's pings. Removing them needs a longer failure detection for idle leaves.

No event may be skipped, and the batch's attribution depends on entries that have nothing for the leaf. `TestRoutedBatchEqualsScannedBatch` therefore requires the
same bytes as a full scan, with read errors, dropped matches and changing prefixes. The router grants nothing: the sender still filters what it reads.

My wrong guess was that the scan would be all. Once it was gone, the cost in each heartbeat showed: it took the transport's lock to ask whether the node is relayed.

## Results

One feed server with `GOMAXPROCS=4` and 1,000 synthetic leaves, each with three writes a second, of which 60% have a standby stream. Eight cores of a busy
machine, on loopback. The three variants ran in turn, three times. Lag counts from a write's scheduled time.

```sh
go build ./cmd/peerlog && cd experiments
go run ./leafload -peerlog ../peerlog -leaves 1000 -rate 15000 -prefixes 5000 -duration 3s
```

| Variant | CPU for a leaf, ms/s | Messages/s for a leaf | Lag p99, ms | Return after 6 s: p50; p99, ms |
|---|---|---|---|---|
| Before, with `-report-busy` | 2.09, 2.84, 2.32 | 41 to 49 | 140, 82, 110 | 203, 281, 117; 348, 457, 317 |
| Router, standby announcements and index interval; busy leaves still get every index (`-report-busy`) | 1.11, 1.53, 1.38 | 28 to 31 | 114, 76, 97 | 6.2, 2.5, 2.2; 83, 196, 97 |
| All | **0.74, 0.98, 0.91** | 8 | 34, 28, 27 | **1.4, 1.6, 1.2**; 5, 457, 34 |

The router costs a feed server without leaves 0.03 to 0.07 core at this rate. These runs preceded the forwarding to leaves without delay.
A return ends when the leaf has the server's index. The 457 ms are probably the index interval, which a leaf waits for if its last change filled a message.

**The target of 0.3 ms/s is missed.** In a profile, routing and filtering were a tenth of the server's CPU. The rest follows the number of
messages: about 14 a second for a leaf in both directions, each with a system call and a wake-up, and the transport's monitor. 30,000 trucks on nine servers would
take three cores of each; that was not run.
