# Measuring the deployment on separate machines
Area: testing

Replaced later: the rule for lag, by [lag-rule](lag-rule.md).

## Problem

Earlier runs with 15 GB had a p99 of 38 to 59 ms in their best minutes and 1 to 8 s in their worst. One generator sent all 30 MB/s
over one link, which was the suspect, but nothing could tell the product's delay from the machines'. There was no churn, no fleet and
no measure of lag. [first-release-figures.md](first-release-figures.md#three-sites) has the hardware and the final figures.

## The tool

| Question | Options | Choice |
|---|---|---|
| Who starts nodes and causes faults | A coordinator with a remote shell; the same plan on every host | The same plan. It needs no credentials, and hosts meet in keys of the cluster itself. |
| Address changes and slow links | Network namespaces with NAT; the test proxy on each host | The proxy: it needs no root, and these kernels have no netem. It ends TCP on the host, so a leaf's 80 ms link never loses a packet, and it costs about as much CPU as a follower. Voters, relays and generators bypass it. |
| The floor | The configured delays; the fastest linearizable read; UDP echoes | Echoes, throughout the run. A read contains the product's own cost, and only echoes show the network's tail. |
| Lag | A watch on every node; sampling each node's log index | Sampling. Watches add 1,000 client connections that are themselves cut by the churn. |
| Several generators and one model | Shared keys; disjoint keys | Disjoint, so each generator checks its own answers. Order between generators is left to `chaos`. Their hottest keys share a prefix, so leaves see the skew of one Zipf distribution. |

With one generator in each site, the stalls of seconds never came back at 30,000/s. In one run at 60,000/s the echo from site A's generator had a p99 of 107 ms
while that from site B, through the same leader and quorum, had 63: single pairs of these machines do become congested at 20 MB/s.

## Where the tail comes from

Clients in the leader's site, 30,000 writes/s, in ms. Each row is one run of 20 s to 5 minutes.

| Read-only nodes | Steal time on the leader's machine | Echo p50 | Write p50 | Echo p99 | Write p99 |
|---|---|---|---|---|---|
| 54 | about 1% | 23.0 | 27.1 | 29.1 | 36.9 |
| 51, with 15 million keys | 5% | 24.3 | 27.8 | 35.3 | 40.7 |
| 240 followers | 7% | 28.0 | 33.0 | 43.0 | 49.9 |
| 0 | 18% | 28.8 | 33.3 | 39.7 | 47.1 |
| 1,000 | 18% | 29.3 | 34.3 | 39.7 | 48.9 |

Writes stay 3.5 to 5 ms above the echo at the median and 5 to 9 ms at p99, whatever the fleet. The rest moves with the hypervisor.
I first blamed a new build for the fourth row, and added steal time to the records because of such doubts.

The 30-minute run was worse than all of these: echo p99 43.5 ms, write p99 53.8 ms. Two things show only at that length. The
network stalls for 150 to 250 ms every few minutes. And every 230 s, which is 2 GB of log and so one round of cleaning at this
retention, writes slow down for some seconds, more than the echo does. All voters have the same log and so clean at the same
moment, which a quorum cannot hide. That cause is inferred from the period alone; giving each voter a different threshold is the
next thing to try.

## What broke

**A returning follower chose a snapshot.** After 10 s away, the smaller transfer won, and with Zipf keys a snapshot without known
values is always smaller. But the receiver rewrites all of its data: 24 s for a million keys, with nothing new visible, against a few
seconds of replay. A follower now counts the snapshot's full size.

**Leaves took 3.1 to 4.0 s to leave a silent upstream,** and with followers in the churn that happens to each leaf once a minute. They now
search after 0.75 s of silence; see [the feed tree](feed-tree.md).

**BBR's probe stalled clients every 10 s.** It was plain in the first plot: spikes to 130 ms from site C with no spike in the echo
(p99 90 ms, 24 above the echo's; 3 to 4 above it after the [fix](packet-loss.md)). With 1,500-byte packets it was still there for the client in the leader's own site, because on a
1 ms path scheduling alone exceeds the factor of 1.5 that the fix allowed. Allowing 5 ms took that client's p99 from 122 ms (one
run) to 47, 45 and 40 ms (three runs afterwards, not alternated).

**Followers on one core collapsed.** The first 1,000-node run gave each follower one core, shared with its proxy and tunnel. Inner nodes
were 95% busy or stolen. The pacer took that delay for a queue and fell to 0.1-0.2 MB/s against a log of 9 MB/s; the
child fell far enough behind to need a snapshot, and serving it slowed the other children. The median follower's lag p99 was 27 s. With
two to four cores each it was 82 ms. Writes were unaffected. This remains a limit: see below.

**Two relays could not carry the full mix.** A fifth of 240 followers is 3.5 Gbit/s, and each relay's machine stopped at 2.1 Gbit/s, with JSON-like and
with incompressible values alike, while the relay used 0.44 cores. Six relays took the p99 of resuming after an address change from 43-45 s to 2.4-4.0 s.

**`peerlog verify` ran out of relay circuits** at 1,000 nodes, and reported 4 of 1,007 as unknown. The limit is a setting.

**A cold start of 40 followers took over a minute** for a million keys on one core each, because each level of the tree waits for the snapshot of the level above.

## Tried: no pacing between followers of one site

Such a replay crosses no link that voters use, so it need not yield. Full mix under churn, directly connected followers, one run each.
The second also had six relays instead of two.

| Replay | Current again after 3 to 15 s offline: median / p90 | Lag p99 of the median node in 150 s: 4-core hosts / 1-core hosts |
|---|---|---|
| **Paced** | 3.1 / 9.4 s | 257 / 397 ms |
| Not paced | 3.2 / 8.6 s | 299 / 770 ms |

I expected a large gain, and at first saw one, by comparing its 150 s with all 300 s of the other run. Over equal periods there is
none, so the change was dropped. A minimum rate for a catch-up would end the collapse above, but on a link that is really too
slow it would fill the queue that heartbeats share. It was not built.
