# The feed tree
Area: feed

Replaced later: the placement of leaves, by [feed-neighbors](feed-neighbors.md).

**Problem.** 240 full copies of 30 MB/s are 7.2 GB/s, so read-only nodes must feed each other. A tenth of them are offline,
a fifth are relay-only, all roam, and nobody wants to configure parents. Figures are from a shared 32-core machine at load
averages of 70 to 170, or from the simulated network where it says so.

Leaves have since moved to the voters, and followers have neighbors; see [feed-neighbors.md](feed-neighbors.md).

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
is one network delay per hop, always toward older.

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
reported index trailed by 1.2 s, and the index is what users and monitors see. The second version synced every 100 ms, so
every leaf paid for the whole cluster's writes. Now such an entry is written but not synced. The page cache lives as long
as the marker, and after a reboot a quorum verifies the leaf anyway. A checkpoint syncs the log first, and
`trust_disk_offline` turns the saving off.

## Lag

One 100 ms timer per leaf left no margin: the worst leaf of `reference` had a p99 of 211 and 220 ms (medium size, 8 cores).
It fell to 127 to 146 ms in six runs after three changes, which were not measured apart:

- The log is scanned every 25 ms, and only messages with changes count against the leaf's rate of one per 80 ms. A plain
  25 ms interval would have quadrupled the syncs of a busy leaf.
- Followers forward at up to twice the voter's message rate. At equal rates the limiters drift out of phase, and each hop
  adds up to 20 ms.
- A move to a better upstream starts right after a message, so its round trip overlaps the pause. Receiving from both
  upstreams would hide it fully, but their coalesced entries end at different indexes and would need trimming.

With 240 followers on one machine, the 50 messages a second cost more than their content: a follower used 0.058 core at
both 1,000 and 5,000 writes/s. A longer interval would help there, and cost every leaf lag; it was not tried.

## What grew with the fleet

| Finding | Evidence | Change |
|---|---|---|
| Every search asked the leader, only to be refused. | Read from the code; a simulated test now checks it. | Heartbeats and refusals name the leader. A node with no member list still cannot know it: a cold start of 1,000 cost the leader 527 and 1,747 handshakes in two runs. |
| Snapshots took a voter's cores. | Three at once on 4 cores raised its write p99 from 2.8 ms to 23, 20 and 20 ms. | One chunk is read at a time: 6.5, 4.8 and 6.1 ms, alternating. The transfers take 16 to 20 s instead of 13 to 14. |
| Leaves stayed on the first followers that were ready. | A simulated test: all 18 on one of three. | A cost for crowding. It is relative to the mean, or in a large fleet every leaf would search in vain. |
| The loss of all relays sent every node to the voters at once. | Read from the code. | Spread over 10 ms per member. |
| Relays got their member list last in a cold start, and the relay-only fifth waited for them. | 8 s, with 1,000 nodes at a load average of 250. | Relays bypass handshake admission, as voters do. The log suggests that CPU starvation was the larger cause; the gain was not measured. |
| A search was quadratic in the number of followers. | Read from the code. | An index by key. |
| A relay's idle CPU is linear in its nodes. | 0.43 core for 1,000, half of it in system calls for pings and circuits. | None. Each node uses two relays, so more relays divide it. |

Left alone: a change of the member list sends the whole list. A difference would be smaller, but a leaf's coalesced
entries and a relay's skipped versions rely on each list being complete.

## Resuming

Simulated, 80 ms round trip, from an address change that the node sees until it has applied a new write: 730 ms with join
and start as two round trips, 650 ms with start sent behind join. Of that, the transport then spent 330 ms probing the old
connection. After a silent change: 1.6 to 2.1 s.

With real processes under the reference churn, three more cases were slow:

| Case | Before | Cause and change |
|---|---|---|
| The upstream vanishes | 3.1 to 4.0 s for a leaf, on separate machines | The search began after the 2 s timeout. It now begins after 0.75 s if the transport reports a stall, and the old stream stays open meanwhile. Simulated at 20 ms: under 1.3 s. |
| A leaf moves, and its upstream had moved silently before | up to 927 ms, against a limit of 1 s | The first guess was a missing relay reservation. Two real defects were fixed, but the maximum stayed at 968 and 978 ms. |
| The same | | A new subscription held back the first log index for 100 ms. Without that, 172 moves on one machine took at most 694 ms. A slower, saturated 8-core machine still had one of 181 at 1,106 ms. |

## `trust_disk_offline`

The marker does not survive a reboot, and an old copy of a disk looks like a current one. So by default a truck that boots
out of coverage refuses reads. The switch gives it offline reads, and gives up P3 only if the disk was replaced by an older
copy and the machine rebooted. A marker that is ahead of the disk still wins over the switch.
