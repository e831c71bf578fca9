# The feed tree

**Problem.** 240 full copies of 30 MB/s are 7.2 GB/s, so read-only nodes must feed each other. A tenth of them are offline,
a fifth are relay-only, all roam, and nobody wants to configure parents. Figures are from a shared 32-core machine at load
averages of 70 to 170, or from the simulated network where it says so.

## Who picks the parent

| Option | Verdict |
|---|---|
| The leader assigns parents | Not built. Its cost would grow with the fleet, and repair would need a quorum. |
| A fixed tree computed from the member list | Not built. The list does not say who is offline or relay-only, so it needs the search as a fallback anyway. |
| The child searches, the upstream admits, refusals name free slots | Chosen. |

Every preference is a term of one cost that the upstream computes and repeats in each heartbeat. Leaving a stale upstream,
shedding a new leader's children, returning to the own site and flattening the tree are then one mechanism: join something
cheaper, then leave. `TestLargeTree` (simulated, 20 ms round trips), 240 followers:

| Phase | Readable everywhere after | Depth | Upstreams at another site | Handshakes on voters |
|---|---|---|---|---|
| cold start | 5.1 s | 6 | 102 | 2,368 |
| a minute later | 60 ms | 6 | 1 | 502 |
| every connection reset | 440 ms | 6 | 1 | 18 |
| a minute with a tenth cut off, changing every 10 s | 270 ms | 6 | 6 | 2,699 |
| a minute later | 50 ms | 5 | 0 | 492 |

The reset costs the voters 18 handshakes, exactly their children, because a child returns to its previous upstream and a
detached follower keeps a joining child waiting for 500 ms instead of refusing it. The cold start is the wasteful phase,
and the background moves repair its poor placement. A full tree of this size has depth 4.

## No cycles

- *Path vectors* (refuse a child that is on my path) allow transient cycles: two orphans can each join the other's
  descendant before the paths update.
- *A fixed rank* (join only lower keys) has none, but a low-ranked follower can use only voters, whether or not it is a good
  parent.
- *Chosen:* before it accepts a follower, a follower completes one ReadIndex through the tree, and a node that is joining
  forwards none. In a cycle, the request for the last joiner would have passed through that joiner. It reuses the read
  path and keeps no state. The price is that followers cannot rearrange without a quorum, when nothing is committed anyway.

## Staleness

An index cannot tell an idle cluster from a stale upstream. So each voter runs a ReadIndex four times a second, and the time
of the request travels down behind the data, converted to each child's clock with the offset from its last ping. The error
is one network delay per hop, always toward older. The same number serves staleness-bounded reads.

With one threshold, a voter's whole subtree would search at once, so the threshold grows with depth. The first guess, 1 s
per hop, was too tight: heartbeat, jitter and join add up to 1.2 s, and a simulated run had every leaf move twice. It is
now 1.5 s.

## Leaves

`BenchmarkFilter`, the time to filter 100 ms of 30,000 writes/s:

| Leaves | Each decodes for itself | Shared decoding |
|---|---|---|
| 5 | 4.6 ms | 1.1 ms |
| 200 | 213 ms | 18 ms |

A routing table from prefix to leaves could cut the 18 ms further, but needs a queue per leaf. Each sender pulling from the
log has no queue, and treats live and replaying leaves alike.

A leaf whose keys were idle first got its log index only once a second, to save syncs. Its data was current, but its
reported index trailed by 1.2 s, and the index is what users and monitors see. Showing the index without a sync would need
the marker to stand in for the log's tail, and the store's checkpoints to know about it. Now it syncs every 100 ms like a
busy leaf. The cost of that to voters on the same disk has not been measured.

With real processes, 7 voters, 40 followers and 200 leaves at 3,000 writes/s, the tree had depth 4 and the leader had no
children. Lag was 33 / 502 ms (p50 / p99) on followers and 99 / 580 ms on leaves. That misses the 250 ms target, at a load
average of 168 on 32 cores, where writes themselves had a p99 of 280 ms. It needs a quiet machine.

## Resuming

Simulated, 80 ms round trip, from an address change that the node sees until it has applied a new write: 730 ms with join
and start as two round trips, 650 ms with start sent behind join. Of that, the transport then spent 330 ms probing the old
connection. After a silent change: 1.6 to 2.1 s.

## `trust_disk_offline`

The marker does not survive a reboot, and an old copy of a disk looks like a current one. So by default a truck that boots
out of coverage refuses reads. The switch gives it offline reads, and gives up P3 only if the disk was replaced by an older
copy and the machine rebooted. A marker that is ahead of the disk still wins over the switch.
