# Leaves on voters, and pulls from neighbors
Area: feed

**Problem.** On 33 machines under the reference churn, the first release kept 14 to 21 of 40 followers and 14 to 28 of 200 leaves within a
lag p99 of 250 ms. An upstream's outage caused about 90% of the leaves' late samples and over half of the followers'. The inner nodes of
[the tree](feed-tree.md) are the least stable machines of the fleet, and each of their outages cost a subtree a second or more.

## What each change gains

`TestReferenceChurn` runs the real transport, log and store in simulated time, so a busy machine does not change its figures. It has no CPU
or disk cost, and it divides the log and the followers' links by 150. A seed fixes the outages, but not the nodes' random choices.

```sh
go test ./internal/replication/feed -v -run ReferenceChurn -churn-followers 40 -churn-leaves 40 -churn-duration 120s -churn-seed 1
```

The cells are for seeds 1, 2 and 3, with three neighbors. Each row applies patches from `experiments/mechanism-removal`.

| Build | Followers within 250 ms, of 40 | Their worst p99, s | Leaves, of 40 | Their worst p99, s |
|---|---|---|---|---|
| Neither neighbors nor leaves on voters | 18, 17, 17 | 1.8, 5.0, 11.9 | 0, 4, 2 | 2.2, 2.6, 2.5 |
| `feed-no-neighbors` | 15, 17, 19 | 4.1, 3.2, 1.3 | 40, 40, 40 | 0.15, 0.16, 0.15 |
| `feed-leaves-on-followers` | 38, 40, 40 | 0.87, 0.17, 0.09 | 1, 5, 2 | 3.5, 2.3, 2.0 |
| `feed-no-idle-uplink` | 37, 38, 40 | 12.0, 2.0, 0.11 | 40, 40, 40 | 0.17, 0.18, 0.18 |
| `feed-unpaced-backlog` | 6, 3, 5 | 21.6, 16.1, 38.2 | 40, 40, 40 | 0.21, 0.17, 0.17 |
| All changes | 40, 40, 40 | 0.09, 0.08, 0.10 | 40, 40, 40 | 0.17, 0.17, 0.15 |

A voter sent at most 3.0 copies of the log, against 3.3 without the changes. The median follower's p99 was 30 to 40 ms, and the median leaf's 130 ms.

**The first version was worse than no neighbors at all.** A sender was paced only above 16 MiB of backlog. That is 130 ms of a 1 Gbit/s link, but
20 s of the simulated one. An unpaced backlog filled the neighbor's uplink, and the neighbor's own pauses and credits waited in that queue. I had
taken the limit for harmless, and any depot on a slow link would have met it. A backlog is now also measured in cluster time, and a message is sized
to take about 20 ms. The row `feed-unpaced-backlog` overstates the gain at 1 Gbit/s for the same reason.

With 240 followers, three neighbors and 90 s, 237 were within the limit, and the worst p99 was 660 ms. Each of the three had one stall of 0.8 to 1.5 s
with no outage of its own. I did not trace them. My guess is that no neighbor was usable just then, so a follower now has four.
With four and 60 s, 234 were within the limit, and the worst p99 was 480 ms. All six were still late when the allowance after the mass redial ended, by up to 1.1 s.
The runs differ in length and in the time of the redial, so they do not show that four are better. The simulation divides the links by 150 but not the
handshakes, which overstates the cost of a redial.

## Which stream carries the entries

| Option | Verdict |
|---|---|
| The tree carries only control messages, and entries are always pulled, even from the parent | The prototype. It needs a second stream to the parent, a second sender, and a separate path for version 1. Its freshness claims were wrong. |
| Pull from a neighbor while the subscription keeps running | Not built. A backlog would cross the follower's link twice. |
| One more message, `pause`, after which a stream announces its index until the next `start` | Chosen. A neighbor's stream is a subscription that starts paused, so grants, holds, pacing and the history check are the same code. |
| Stripe a backlog over several sources | Not built. Four TCP connections carried 1.4 to 2.1 times as much as one between the test machines, so it may be the next step. |

- **Freshness.** A heartbeat's claim holds once the child has applied what came before it. A paused stream carries nothing, so its sender holds a claim
  back until the child's ping reports that index. That needs no new field, and adds up to a second of reported staleness during a pull.
- **Two histories.** The history check of a pull does not protect a follower that is still before the point where a forced recovery forked. So a
  stale node serves no pull: one with the lost history never becomes fresh again, because its upstream rejects it. Where two streams overlap, the terms are compared.
- **Snapshots** stop all commits, since their cursor names the position. A `pause` or `start` that crosses the offer is void.

## Pulling does not replace the search

Announcements say who has the entries, but four other things need a path to a voter: linearizable reads, freshness, status reports, and the
verdict on a diverged history. The slots of the tree also bound each uplink in the steady state, which a choice by load would have to
rediscover, and version 1 nodes speak nothing else. This is an argument; I did not build the alternative. Only the penalty for a leaf on a voter was deleted.

## A slow source

The first run on 33 machines, at 30,000 JSON-like writes/s, had 29 of 40 followers and 196 of 200 leaves within the limit. An upstream's outage caused
0.00% of late samples, and a follower's own catch-up 0.58%. Those catch-ups gained 2 to 4 s of log in each second, where the rule expects 10. One made no
progress for 1.5 s on a source that still sent a little. Plain TCP between those hosts carried 133 to 1,920 Mbit/s, so load alone does not predict a source's rate.

A follower now measures each source, and tries another if the rate is under half of its best or the backlog barely shrinks. In
`TestBacklogLeavesASourceWithASlowPath` that ends a catch-up within 6 s, which `feed-keeps-slow-source` does not.

A follower also appends, syncs and applies a backlog in one goroutine. One profile on a busy machine gave about 3 µs for each write with a new key, so
about ten times the peak rate. Overlapping the sync with the apply was not tried.

## What leaves cost a voter

One run each of `peerlog dev --voters 3` with 66 leaves and with none, under `peerlog bench --rate 30000 --prefix truck/`, at a load average of 125.
That load makes batches larger, so the absolute figures are too low.

| | No leaves | 33 leaves on each other voter |
|---|---|---|
| Leader's CPU for a write | 19.3 µs | 21.0 µs |
| Another voter's | 6.8, 7.0 µs | 13.6, 14.4 µs |

Half of the increase is in the feed's goroutines: 1.7 µs to decompress the value blocks, which all leaves share, 0.8 µs to encode their batches, and 0.3 µs
to match prefixes. An index from prefix to leaf could save only that last part.

With 9,600 leaves the voters would be full, and the rest would ask them forever. So the key of a leaf decides whether it belongs on a voter,
with a threshold that both ends compute from the member list.

In `TestLargeTree -followers 12 -leaves 1000`, a reset of every connection cost the voters 1,253 handshakes, and every node was current after 990 ms.
`TestMassRedialOfLeavesCausesNoElection -redial-leaves 1000` runs whole nodes in simulated time, with the voters on 10 Mbit/s links. It had no
election, 1,989 handshakes on the voters and none on the leader. The longest put took 250 ms.

## Leaves

- **Prefixes** are sorted once and searched, in the filter, the export and the import. The export had sorted them again for each page.
  `BenchmarkPrefixes` filters 3,000 writes in 58, 199 and 248 µs for 1, 1,000 and 10,000 prefixes.
- **Pacing.** I first applied the 400 ms rule to full replicas only. A leaf on an overloaded link then lost its connection, got its backlog unpaced,
  and reported `live` for a minute because its heartbeats waited behind the data.
- **Share of the log.** The first version read 16 samples at equal distances in the raft index. The scenario `missed-events` failed with it: 32 MB
  of large entries fell between two samples. The parts now have equal sizes, and each sample is weighted by its part's entry count.
- **Memory.** A leaf with 63,000 incompressible keys and 6,000 writes/s of its own, which is the busiest leaf's share of 60,000, peaked at 92 MB in one run of 50 s.
