# Where the time of the main job goes
Area: writes

## The question for separate machines

One machine has never shown the fleet's lag under churn, and 32 cores cannot hold 40 full copies of 15 million keys beside seven voters.
So: at full size, how far are a write's latency and its delivery to the fleet from their limits, what are the machines doing meanwhile,
and why are the last nodes last? The retention floor and the comparison of replicas have also never run at this size.
The smallest cluster that holds the `fleet` mix has 33 machines.

## Method

`peerlog bench host` runs the `fleet` mix with 15 million JSON-like keys: seven voters on machines with 8 cores, and on machines with 4 cores a generator
and a relay for each site, and 20 times two followers and ten leaves. The round trips are 20, 30 and 45 ms. The plan loads the keys, and then offers
30,000 writes/s for 150 s under churn, with a mass redial at 40 s and an erased follower at 60 s. Then it runs for 30 s with the fleet stopped.
`experiments/timebudget/sample_host.py` records each machine's counters every second, and `summarize_hosts.py` prints their medians and ranges.

The machines are virtual, and their hosts have other tenants. **Steal** is the share of CPU time that a host withheld. Traffic crosses userspace tunnels,
whose work counts as the machine's own. Each table is one run on its own set of machines, so only large differences between tables mean anything.

## The tree, at commit bcb19bd

There was no error, election or violation, and the generators read all 15 million keys back correctly. Plain TCP carried 127 to 2,514 Mbit/s, with a median of 558.

| Phase | Limit, and how it is counted | Half | 90% | Last |
|---|---|---|---|---|
| Load 15 million keys on all nodes | 152 s: two followers share a machine's 558 Mbit/s, and each needs 5.3 GB | 230 s | 258 s | 283 s |
| A follower's lag p99 while online | 15 ms, the longest one-way delay from the leader | 224 ms | 8.7 s | 73 s |
| A leaf's lag p99 while online | 55 ms: that, and half of its link's 80 ms | 173 ms | 305 ms | 470 ms |
| An erased follower's snapshot | 39 s: 4.8 GB at 1 Gbit/s | | | over 90 s under load, and 173 s when idle |
| `peerlog verify` | 10 s: 15 GB at 3 µs for a key, on four cores | | | stopped after 150 s, with one hash of 247 |

23 of 40 followers and 158 of 200 leaves were within 250 ms. The rows for the load count machines, and those for the lag count nodes.

| A write, ms, from A / B / C | Limit: the bare echo to a majority, in the same run | Measured |
|---|---|---|
| Typical, with the fleet | 20.5 / 22.1 / 32.3 | 28.5 / 31.6 / 46.3 |
| Slowest 1% | 28 / 49 / 47 | 49 / 81 / 78 |
| Typical, with the fleet stopped | 19.8 / 21.5 / 32.8 | 27.4 / 28.2 / 41.2 |
| Slowest 1% | 22 / 37 / 46 | 43 / 53 / 70 |

What the machines did. The first four columns divide all of their CPU time. The next two are the share of the time in which some task waited for a CPU or for the disk.

| Machines | User % | Kernel % | Steal % | Idle % | Waits for CPU % | Waits for disk % | Disk MB/s | In Mbit/s | Out Mbit/s |
|---|---|---|---|---|---|---|---|---|---|
| **During the load** | | | | | | | | | |
| The leader | 19 | 26 | 12 | 43 | 20 | 2 | 40 | **737** | **729** |
| 6 other voters | 11 | 18 | 25 (10-41) | 45 | 17 | 1 | 34 | 221 | 379 (9-720) |
| 3 relays | 5 | 25 | 15 (11-19) | 51 | 24 | 0 | 0 | 460 | 463 |
| 20 of the fleet | 34 | 31 | 8 (1-42) | 26 | 52 | 6 | 81 | 347 | 276 (5-523) |
| **Under churn** | | | | | | | | | |
| The leader | 17 | 27 | 9 | 47 | 21 | 3 | 33 | 283 | 374 |
| 6 other voters | 11 | 19 | 14 (7-48) | 52 | 14 | 3 | 31 | 85 | 251 (209-292) |
| 3 generators | 9 | 19 | 14 (9-22) | 53 | 16 | 0 | 0 | 22 | 94 |
| 3 relays | 4 | 24 | 32 (4-59) | 40 | 29 | 0 | 0 | 217 | 219 |
| 20 of the fleet | 19 | 23 | 9 (3-45) | 48 | 35 | 6 | 40 | 148 | 53 (8-266) |

- **No machine is busy, and none waits for its disk.** They wait for each other's messages. The kernel takes more time than user code on every kind of machine
  under churn, so packets and wake-ups cost more than the work on the data.
- **The load is limited by bytes through the leader.** It receives 737 Mbit/s of uncompressed requests to log about 190. Voters fell behind 53 times, because their copies share that link.
- **The last followers waited for others.** The three last, at 54 to 73 s, use only relays, and two of the three relays had 32% and 59% steal. They never finished their own catch-up,
  although one of their machines had only 6% steal. Two of the next three shared the machine with 45% steal.
- **The last leaves were on slow machines.** Of the 17 last, 15 were on the machines with 45% and 24% steal.
- **The write's tail follows the machines.** The echo's p99 is 8 to 29 ms above the floor, and a write, which has twice the legs, is 29 to 61 ms above it. The seconds with the
  highest p99 did not follow the leader's bursts of disk writes.
- **The snapshot and `verify` are limited by one computation:** each value costs the decompression of its 16 KiB block.

This run missed one reference condition: with a retention of 6 GB, the leader deleted no segment during the phases.

So the order of work is: feed servers, fewer bytes, no dependence on one voter, and a scan that decompresses each block once.

## With feed servers

The question: do feed servers keep every node current at full size, where simulation says that they do, and in which stage is the write's tail?
It takes the same 33 machines and nine feed servers with 4 cores. The voters' retention is 3 GB, so that they clean.
The commit is 30ddd99. There was no error, election or violation. The run ended before the last comparison of all keys. Plain TCP carried a median of 843 Mbit/s.

| Phase | Limit, counted as above | Half | 90% | Last |
|---|---|---|---|---|
| Load 15 million keys on all nodes | 101 s | 372 s | 372 s | 372 s |
| A feed server's lag p99 | 15 ms | 100 ms | | 119 ms |
| A follower's lag p99 while online | 15 ms | 134 ms | 289 ms | 7.5 s |
| A leaf's lag p99 while online | 55 ms | 160 ms | 221 ms | 9.2 s |

34 of 40 followers and 183 of 200 leaves were within 250 ms. **Every late node was on a machine with 12% steal or more, and all nodes on the 15 machines with less were current.**
With the tree, healthy machines were late too. The load has no tail any more, but it took longer, because this leader's host withheld 30% of its CPU.

| A write, ms, from A / B / C | Bare echo | Limit: an echo with the write's four legs and a sync | Measured |
|---|---|---|---|
| Typical | 20 / 21 / 31 | 25 / 27 / 36 | 32 / 32 / 40 |
| Slowest 1% | 29 / 64 / 37 | 65 / 90 / 67 | **200 / 141 / 133** |
| Slowest 1%, with the fleet stopped | 27 / 25 / 33 | 45 / 42 / 52 | 72 / 59 / 87 |

| Stage of a write from A, ms | Typical | Slowest 1% | Limit |
|---|---|---|---|
| From the client to the leader and back, with the next row | 6.8 | 130 | 0.3 |
| The leader's queue, evaluation and encoding | 1.3 | 8 | 0.1 |
| From the append to the quorum | 23.7 | 58 | 20.5 |
| A voter's sync, which is part of that | 0.7 | 1.6 to 5 | 0.3 |

| Machines, under churn | User % | Kernel % | Steal % | Idle % | Waits for CPU % | Waits for disk % | Disk MB/s | In Mbit/s | Out Mbit/s |
|---|---|---|---|---|---|---|---|---|---|
| The leader | 18 | 29 | 10 | 43 | 26 | 4 | 36 | 283 | 327 |
| 6 other voters | 9 | 18 | 5 (3-9) | 67 | 9 | 3 | 33 | 82 | 91 (22-188) |
| 9 feed servers | 16 | 20 | 2 (0-12) | 60 | 17 | 1 | 23 | 77 | 352 (258-570) |
| 3 relays | 6 | 26 | 2 (1-6) | 66 | 16 | 0 | 0 | 253 | 248 |
| 20 of the fleet | 22 | 23 | 4 (0-23) | 48 | 36 | 7 | 53 | 151 | 1 |

- **The write's tail got worse, and the fleet is not its cause: it is the leader's machine.** Site A's p99 was 40 ms in the median second with under 5% steal on the leader,
  and 111 ms in those with over 20%. The delay is before the leader reads a request. Its tunnel carries 610 Mbit/s on one core, so it has no slack after a pause.
- Six healthier voters stood by, and the leader never handed over. It logged "appends wait for bandwidth" for all of them at once.
- Cleaning does not explain it: the leader deleted segments 13 times in the phase, mostly outside the slow seconds, and no stage on a voter's CPU or disk exceeded 5 ms at p99.

So the next steps are fewer bytes through the leader, and a handover from a leader whose machine is the slow one.

## With compressed requests, zstd and redundant commit notices

The question: with fewer bytes through the leader, a handover from a paused leader and shared snapshot images, what is left of the write's tail at full size,
and at which rate do separate machines saturate? The layout is the same, except that the generators have 8 cores, for phases at 60,000 and 120,000 writes/s.
The commit is 526dab1. No phase had an error, an election or a violation, and the run ended before the last comparison of all keys. Plain TCP carried a median of 951 Mbit/s.

| Phase | Limit, counted as above | Half | 90% | Last |
|---|---|---|---|---|
| Load 15 million keys on all nodes | 54 s, for the 3.2 GB of zstd | 135 s | 142 s | over 225 s |
| A feed server's lag p99 | 15 ms | 47 ms | | 56 ms |
| A follower's lag p99 while online | 15 ms | 62 ms | 86 ms | 19 s |
| A leaf's lag p99 while online | 55 ms | 132 ms | 147 ms | 9.8 s |
| An erased follower's snapshot | 26 s | | | over 90 s under load |

38 of 40 followers and 190 of 200 leaves were within 250 ms. **The twelve late nodes were all the nodes of one machine,** which had 40% steal during the load and 22% under churn.
One of its followers began the phase 1.5 million writes behind, and its catch-up probably delayed the leaves there. The worst of the other 228 nodes had 158 ms.

| A write, ms, from A / B / C | Limit: the echo with four legs and a sync | Measured | The leader's Mbit/s in; out |
|---|---|---|---|
| 30,000/s under churn: typical | 24 / 25 / 35 | 29 / 29 / 39 | 108; 271 |
| Slowest 1% | 33 / 37 / 47 | **44 / 55 / 64** | |
| With the fleet stopped: slowest 1% | 31 / 35 / 47 | 35 / 41 / 51 | |
| 60,000/s: slowest 1% | 35 / 43 / 49 | 50 / 53 / 62 | |
| 120,000/s, of which 118,950 were served: typical | 37 / 36 / 47 | 473 / 328 / 303 | 447; 972 |

| Machines, under churn | User % | Kernel % | Steal % | Idle % | Waits for CPU % | Waits for disk % | Disk MB/s | In Mbit/s | Out Mbit/s |
|---|---|---|---|---|---|---|---|---|---|
| The leader | 24 | 27 | 11 | 37 | 30 | 4 | 32 | 108 | 271 |
| 6 other voters | 8 | 17 | 8 (7-54) | 67 | 9 | 3 | 28 | 53 | 51 (10-178) |
| 9 feed servers | 12 | 14 | 4 (2-12) | 66 | 13 | 1 | 18 | 49 | 252 (182-285) |
| 3 relays | 4 | 20 | 7 (7-12) | 67 | 14 | 0 | 0 | 153 | 150 |
| 20 of the fleet | 17 | 19 | 5 (2-21) | 57 | 28 | 5 | 43 | 97 | 1 |

- With the same 11% steal on the leader as in the last run, the p99 from A fell from 200 to 44 ms. These are different machines, so the run cannot divide that among the changes.
- **What is left at 30,000/s is the wait for confirmations in B and C:** 4 ms typically, and 30 ms at p99, although the leader's quorum took only 10 ms above its floor.
  A client there needs a fourth copy from site A, and one of the two other voters in A had 54% steal.
- **The rate is limited by the leader's uplink.** At 120,000/s it sends five times the log, and even the echo then waits up to 2 s. Its evaluator was not the limit.

## 240 full copies

The question: are 240 full copies current under churn, where the tree kept 69, and what does the loss of a site's feed servers cost them?
One machine cannot hold them: they need about 80 cores and 12 Gbit/s. A machine's tunnel carries about 700 Mbit/s, so the smallest cluster has 27 feed servers,
9 relays and 60 machines with four followers each, beside the voters and generators. It uses 3 million keys, as the run of the tree did, to fit their memory.
The commit is a5f06a6. There was no error or violation, and the generators read all keys back correctly. `peerlog verify` was stopped after 150 s, with 204 of 274 hashes.
These hosts were the busiest so far: the median machine had 12% steal, and plain TCP carried 15 to 1,899 Mbit/s, with a median of 435.

| Phase | Limit | Half | 90% | Last |
|---|---|---|---|---|
| Load 3 million keys on all nodes | 11 s on the fastest machine and 47 s on the median one: four followers share its rate, and each needs 0.64 GB | 33 s | 51 s | 80 s |
| A feed server's lag p99 under churn | 15 ms | 131 ms | 173 ms | 440 ms |
| A follower's lag p99 under churn | 15 ms | 164 ms | 473 ms | 21 s |
| The same, in 40 s during which the nine servers of site C are killed for 15 s | 15 ms | 181 ms | 371 ms | 5.5 s |
| An erased follower's snapshot, under load | 12 s | | | 81 s |

| Followers within 250 ms | Under churn | Without site C's servers |
|---|---|---|
| All | 188 of 240 | 176 of 240 |
| Direct, on machines with under 10% steal | **82 of 84** | 101 of 126 |
| Direct, on the others | 86 of 108 | 54 of 66 |
| Only through a relay | **20 of 48** | 21 of 48 |

| Machines, under churn | User % | Kernel % | Steal % | Idle % | Waits for CPU % | Waits for disk % | Disk MB/s | In Mbit/s | Out Mbit/s |
|---|---|---|---|---|---|---|---|---|---|
| The leader | 13 | 20 | 36 | 31 | 27 | 5 | 22 | 103 | 208 |
| 6 other voters | 7 | 15 | 13 (6-20) | 64 | 11 | 2 | 22 | 53 | 145 (30-165) |
| 27 feed servers | 8 | 15 | 16 (1-52) | 58 | 15 | 2 | 8 | 48 | 434 (260-662) |
| 9 relays | 4 | 20 | 10 (1-34) | 60 | 19 | 0 | 0 | 230 | 224 (137-406) |
| 60 of the fleet | 18 | 18 | 12 (1-53) | 51 | 27 | 5 | 53 | 183 | 1 |

- **A healthy depot no longer suffers for the machines above it, unless it needs a relay.** With the tree, 30% of the healthy ones were current. A node leaves a slow feed server, but it stays with a slow relay.
- **The new handover for steal made the writes worse.** One second into the phase, the leader had a burst of steal and handed over. Its successor then had 36% steal, and led for the remaining 149 s,
  while the first had 6%. The write p99 was 268 / 230 / 270 ms, against 123 / 127 / 136 for the echo with four legs. In the next phase, under the first leader, it was 50 / 67 / 65 ms.
- The feed resumed 0.27 s after a seen address change and 1.0 s after a silent one, at p99. In the last run it took 0.5 and 1.6 s, with leaves on links of 80 ms among the nodes.

## One copy for each site, and overload

The question: with one copy of the log for each site, do 120,000 writes/s stay within 100 ms on a leader with about 1 Gbit/s, and is a rate above the capacity refused instead of queued?
On one machine the proxy stands in for the uplink, and no tunnel takes the leader's processors. Ten machines run a182fab and the new code alternately.
The new commit is b61314e. Each run has 500,000 keys, and the generators checked every answer. `verify` was skipped. The generator in C had 0 to 34% steal, and mostly over 15%.

| p99 from A / B / C, ms | a182fab | b61314e | Limit: the echo with four legs, in the new runs |
|---|---|---|---|
| 30,000/s for 15 s | 35 / 45 / 45, 36 / 33 / 50, 37 / 37 / 46 | 36 / 36 / 59, 34 / 40 / 46, 35 / 31 / 49 | 30 / 33 / 55, 29 / 36 / 40, 27 / 26 / 43 |
| 120,000/s for 35 s | 67 / 70 / 88, 76 / 51 / 73, 68 / 84 / 66 | 77 / 69 / 101, 56 / 53 / 112, 49 / 55 / 70 | 38 / 38 / 57, 32 / 33 / 52, 33 / 34 / 45 |
| 240,000/s offered for 8 s: thousands served each second | 144, 132, 157 | **203, 203, 204** | |
| The p99 then, from A and B | 6.8 to 12.8 s | 132 to 461 ms | 38 to 47 ms |
| From C | 7.1 to 13.3 s | **4.7 to 6.9 s** | 55 to 63 ms |

| Machines, in the second new run at 120,000/s | User % | Kernel % | Steal % | Idle % | Waits for CPU % | Waits for disk % | Disk MB/s | In Mbit/s | Out Mbit/s |
|---|---|---|---|---|---|---|---|---|---|
| The leader | 38 | 30 | 2 | 30 | 35 | 2 | 51 | 368 | 1,145 |
| 6 other voters | 8 | 18 | 4 | 69 | 10 | 2 | 51 | 182 | 32 |
| 3 generators | 21 | 26 | 2 (0-19) | 50 | 25 | 0 | 0 | 87 | 126 |

- **These machines did not answer the first half.** Their leader carried over 1.1 Gbit/s, so its uplink was barely full at 120,000/s, and the old code coped too.
- At twice that rate the new code serves 40% more, and A and B stay fast. The generator in C could not keep up: its writes waited 2 s before the call and 4 s in the client's
  send queue, and only the limit on pending bytes refused them.

## 30,000 trucks

The question: do 30,000 trucks stay current through churn, a redial of all and the loss of a site's feed servers, and what do they add to the write p99?
They need about 40 cores and 33 GB by themselves, and three times the cores for a redial. The smallest cluster has 12 machines of trucks, 9 feed servers and 3 relays beside the voters and generators.

**The first two runs, of b61314e, collapsed with no fault.** The trucks were current 32 to 37 s after their start. Two seconds after they began to write, the leader lost its term.
There were three and four elections, no write for 12 and 17 s, and in the first run 20,139 trucks ended with no upstream. No generator saw a wrong answer.

| Machines, during the first collapse | User % | Kernel % | Steal % | Idle % | Waits for CPU % | In Mbit/s | Out Mbit/s |
|---|---|---|---|---|---|---|---|
| 7 voters | 21 | 23 | 4 | 49 | 18 | 44 | 88 |
| 9 feed servers | 16 | 28 | 7 | 45 | 22 | 61 | 53 |
| 3 relays | 21 | 48 | 5 | 26 | 50 | 59 | 55 |

- Each truck's requests had a stream of their own, through its feed server to the voters. The leader had 59,000 goroutines, and told each stream about each change of the view.
  After 300 ms without a leader every truck opened a stream to all seven voters.
- The evaluator stopped for 200 to 500 ms each second, to [list the owners of a quota](quotas-of-many-members.md).

The third run, of e7cdcb0d with the fix of the quotas, passes the requests of a feed server's trucks through one client. It has 1,500 trucks on each of 20 machines of six cores,
18,000 writes/s from the generators, and 6,000 from and to the trucks each. **The voters now stay up, and the trucks still collapse after a fault.** No generator had an error.

| Phase | Trucks within 250 ms | The median truck's lag p99 | Failed writes of trucks | With no upstream at the end | Write p99 from A / B / C; the echo with four legs |
|---|---|---|---|---|---|
| Steady | 24,247 of 30,000 | 113 ms | 0 | 2 | 128 / 98 / 95; 43 / 48 / 59 |
| All redial | 6,715 of 26,936 | 4.8 s | 55% | 21,992 | 61 / 53 / 62; 39 / 41 / 50 |
| Churn | 14,829 of 29,999 | 254 ms | 17% | 6,942 | 59 / 57 / 69; 38 / 41 / 53 |
| Site C's feed servers are killed | 18,215 of 28,683 | 139 ms | 33% | 11,064 | 145 / 196 / 137; 60 / 72 / 68 |

The feed servers used two or three of their eight cores meanwhile. One counted 45,220 failed handshakes beside 7,819 completed ones.

The fourth run has the [bound on the dials](large-fleet.md#a-bound-on-the-dials). It also has six relays, eight cores for 1,500 trucks, one million keys and another order of phases, so it does not show that change's gain by itself.
Two of the three generators had 17 to 47% steal in each phase. There was no error of a generator, and no violation. **The trucks no longer collapse, but the targets are missed.**

| Phase | Trucks within 250 ms | Current again: half; 99%; not by the end | Failed writes of trucks | Write p99 from A / B / C; the echo with four legs |
|---|---|---|---|---|
| Steady | 25,830 of 30,000 | | 0 | 86 / 68 / 100; 48 / 45 / 65 |
| Site C's feed servers are killed | 10,550 | 0.8 s; 22 s; 1,052 | 4% | 164 / 61 / 84; 50 / 39 / 62 |
| All redial | 17,008 | 2.2 s; 21 s; 838 | 3% | 279 / 106 / 504; 56 / 59 / 67 |
| Churn, with one leader change | 25,856 | | 0 of 312,595 | 73 / 88 / 103; 48 / 69 / 60 |

Four of the nine feed servers were themselves late in the steady phase, on under three of their eight cores. A truck makes three to four handshakes for each subscription.
During the redial, the slow writes from A and C waited in their client's send queue, for 183 and 422 ms at p99. That suggests a write window that had shrunk, which I have not checked.

## The main job with the write window and the handover for steal

The question: what are the p99 and the lag of the `fleet` mix with 15 million keys now, and how long do the first snapshot and `verify` take? It runs on the machines of the trucks' third run.
The commit is the same too. There was no error or violation, and two handovers for steal. Plain TCP carried a median of 516 Mbit/s.

| Phase | Limit | Half | 90% | Last |
|---|---|---|---|---|
| Load 15 million keys on all nodes | 54 s | 119 s | 122 s | 152 s |
| A feed server's lag p99 | 15 ms | 60 ms | | 102 ms |
| A follower's lag p99 while online | 15 ms | 86 ms | | 631 ms |
| A leaf's lag p99 while online | 55 ms | 134 ms | | 258 ms |
| An erased follower's snapshot | 26 s | | | not finished after 87 s under load; the rest took 64 s with no load |
| `verify` | | 2 s, for leaves | | no full copy had finished after 44 s |

**39 of 40 followers and 199 of 200 leaves were within 250 ms.** The feed resumed 0.48 s after a seen address change and 1.5 s after a silent one, at p99.

| A write, ms, from A / B / C | Limit: the echo with four legs and a sync | Measured |
|---|---|---|
| 30,000/s under churn: typical | 24 / 25 / 37 | 28 / 28 / 40 |
| Slowest 1% | 41 / 44 / 54 | **71 / 64 / 69** |
| The slowest 1% of the median second | | 38 / 35 / 50 |
| With the fleet stopped, under a leader with 14% steal: slowest 1% | 40 / 39 / 53 | 60 / 57 / 63 |

| Machines, under churn | User % | Kernel % | Steal % | Idle % | Waits for CPU % | Waits for disk % | Disk MB/s | In Mbit/s | Out Mbit/s |
|---|---|---|---|---|---|---|---|---|---|
| The last leader | 14 | 23 | 9 | 54 | 17 | 3 | 21 | 83 | 181 |
| 6 other voters | 12 | 21 | 8 (2-30) | 57 | 15 | 3 | 35 | 57 | 79 |
| 9 feed servers | 8 | 11 | 4 (2-18) | 77 | 4 | 1 | 22 | 50 | 231 |
| 3 relays | 5 | 24 | 3 | 69 | 15 | 0 | 0 | 147 | 146 |
| 20 of the fleet | 14 | 16 | 2 (0-35) | 67 | 16 | 4 | 48 | 97 | 1 |

- The p99 is worse than in the last run, and so is the echo. Each of the three voters in A had over 30% steal at some time.
- **The five seconds with a p99 above 100 ms from A all came while the leader had over 20% steal.** Three were next to a handover, and two at the end of the phase, when none followed.
- Seven other seconds had 45 to 88 ms, about every 5 s from the 23rd to the 60th, under a leader with no steal. [The network of its machine stalled](write-stalls.md).

## 240 full copies, with the circuits spread over the relays

The question: are the 48 relayed copies current now that a node leaves a slow relay? The cluster is that of the first such run, because the fault was the relays' share of the whole load.
The commit is e7cdcb0d again, with 3 million keys. There was no error, election or violation, and `verify` was skipped. The median machine had 12% steal, as in the first run.

| Phase | Limit | Half | 90% | Last |
|---|---|---|---|---|
| A feed server's lag p99 under churn | 15 ms | 79 ms | | 237 ms |
| A follower's lag p99 under churn | 15 ms | 111 ms | 432 ms | 36 s |
| The same, while the servers of site C are killed | 15 ms | 134 ms | | 1.2 s |
| An erased follower's snapshot, under load | 12 s | | | 33 s, from 81 |

| Followers within 250 ms | Under churn | In the first run | Without site C's servers | In the first run |
|---|---|---|---|---|
| All | **208 of 240** | 188 | 213 of 240 | 176 |
| Direct, on machines with under 10% steal | 78 of 79 | 82 of 84 | 55 of 56 | 101 of 126 |
| Direct, on the others | 93 of 113 | 86 of 108 | 117 of 136 | 54 of 66 |
| Only through a relay | **37 of 48** | 20 of 48 | 41 of 48 | 21 of 48 |

| Machines, under churn | User % | Kernel % | Steal % | Idle % | Waits for CPU % | Waits for disk % | Disk MB/s | In Mbit/s | Out Mbit/s |
|---|---|---|---|---|---|---|---|---|---|
| The leader | 22 | 29 | 2 | 48 | 22 | 3 | 22 | 111 | 310 |
| 6 other voters | 8 | 19 | 15 (6-59) | 58 | 12 | 4 | 20 | 57 | 164 |
| 27 feed servers | 9 | 16 | 10 (0-50) | 64 | 14 | 1 | 9 | 49 | 481 (107-623) |
| 9 relays | 4 | 23 | 13 (4-23) | 62 | 15 | 0 | 0 | 265 | 259 (167-323) |
| 60 of the fleet | 12 | 17 | 13 (0-65) | 56 | 23 | 5 | 38 | 188 | 1 |

- The six latest followers were on machines with 16 to 65% steal.
- Under a leader with 2% steal, the write p99 was **43 / 35 / 58 ms**, against 34 / 31 / 53 for the echo with four legs. One voter in C had 59% steal.

## What stands in the way

[The figures of the release](final-figures.md) have the later runs, with 30,000 trucks and against 5ff527e.

| Gap | Measurement | Next step |
|---|---|---|
| A slow leader's machine | Seconds with a p99 of 115 to 200 ms, while the leader had over 20% steal | The [handover for steal](paused-voter.md) needs about 3 s and a quieter neighbor. It cannot hide a shorter burst. |
| A leader whose machine delays its packets | 45 to 88 ms about every 5 s, for 40 s, with no steal | None. [The plain echo stalls too](write-stalls.md), for less time than a handover takes. |
| 30,000 trucks after a fault | About 3% were not current after 18 s, and feed servers lagged for up to 5 s while mostly idle. | Fewer handshakes for each subscription; find what a feed server waits for. |
| A client that is short of CPU | At 240,000 writes/s, its writes waited 4 s in its own queue. They had no deadline, so none was refused. | Repeat the run with `write_timeout`. |
| Relayed copies | 37 of 48 were current, against 171 of 192 direct ones. | None planned. A relay is one more machine whose steal counts. |
| The first snapshot image, and `verify` | Over 87 s and over 44 s for 15 million keys, on a feed server that was 59% idle | Find what they wait for. |
