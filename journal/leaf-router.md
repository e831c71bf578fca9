# Routing entries to leaves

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
