# Failover
Area: consensus

## Problem

Every failure of the leader cost the same: 464 ms at p90 in `leader-failure`. The voters waited 300 ms for a process whose sockets the kernel had
closed within a few milliseconds, and then drew up to 70 ms of jitter to decide who campaigned. The targets are 200 ms for a crash and 450 ms for
silence, with no more false elections.

## What counts as evidence

| Signal | Why it is not enough |
|---|---|
| A reset or closed connection | Roaming, a NAT and a relay's restart cause it too. |
| A refused dial | An outdated address refuses, and so does an announced address such as a container bridge's, which leads to the dialer's own machine. |
| Both, at any time | A voter that is reachable only through relays may have an address that always refuses. Each reset would then depose it. |
| **No open connection, a direct one ended within the last second, and the current address refuses** | Chosen. "Current" is the announced address that a dial last reached, or else all announced addresses. |

The transport already redials a voter at once, so the evidence costs no dial and no message. The core polls it on each tick and on each vote request.
A voter that has it only ends its own wait. The others still ignore pre-votes, so the quorum of evidence needed no new rule.

One false case remains, and was not run: all of a live leader's connections are reset while its address refuses a quorum. Within one round trip that
cannot be told from a crash. It costs one election.

The proxies of `peerlog dev` hid the evidence twice. The SOCKS library reports a refusal only as text, and a proxy that is itself down gave the
typed error that a crashed peer should give. The proxy also answered "refused" for every failure, such as a lack of descriptors. All three are fixed.
The gateway of `bench host` accepts a connection before it dials the node, so with emulated links it still hides a refusal.

## What each change gained

Seven voters in simulated time, placed 3/2/2, with each site writing every 5 ms. The figure is the time from the fault to the first acknowledgement
**in the slowest site**, in ms. Simulated links add up to a fifth to their delay. Each row has 50 trials of each fault, and the first three are edits of the last.

```sh
go test ./internal/testkit/simulation -run OfLeaderNeeds -v -failover-trials 50
```

| Mechanisms | Crash: p50, p90, maximum | Successor outside A | Isolation: p50, p90, maximum | Successor outside A |
|---|---|---|---|---|
| Timeout and jitter, as before | 432, 469, 806 | 28, and one split vote | 442, 476, 496 | 9 |
| Evidence and kept pre-votes, with jitter | 147, 180, 203 | 20 | 442, 465, 512 | 7 |
| Evidence and turns, with no kept pre-votes | 201, 212, 216 | 25 | 437, 441, 442 | 0 |
| **All three** | **136, 138, 142** | 0 | **436, 443, 445** | 0 |

- **Turns** replace the jitter. The voters rank themselves by placement and Raft ID, and campaign 20 ms apart. The rank is computed while the leader is
  alive, because the round trips that it needs have gaps after a failure. The cost is 20 ms for each earlier voter whose log is too short.
- **Kept pre-votes.** The best candidate is usually in the leader's site, so it has the evidence a round trip before the voters that it needs. They ignored its
  request. Now each keeps the last one, and answers it when its own evidence arrives. Without that, the evidence alone misses the target.

One crash with real processes and two relays, from the logs, in ms after the signal: evidence in A at 35, in B at 64 and in C at 80, and a leader at 107, after the
pre-vote, the vote and their syncs. Its first commit, the clients' next view (up to 10 ms) and the resent write take about 50 more. The client needed no change:
it keeps a stream to every voter, and the new leader queues writes until its first commit.

## Real processes

`chaos --scenario leader-failure --size medium`, seeds 1 / 2 / 3, on 8 cores of a host with a load average of about 100. No write failed, and no election was unplanned.

| Failure | Samples | p50, ms | Maximum, ms |
|---|---|---|---|
| Crash | 3 / 4 / 3 | 180 / 156 / 175 | 217 / 206 / 227 |
| Paused, cut off or readdressed | 10 / 9 / 9 | 413 / 410 / 415 | 436 / 417 / 424 |
| Cut off inbound only | 4 / 4 / 4 | 451 / 437 / 423 | 472 / 454 / 453 |

So silence meets its target, and **a crash misses 200 ms at p90 on this host**. With 15 million keys, three crashes took 441, 362 and 328 ms, with no error
(`experiments/background/crash.sh PEERLOG 15000000 20000 8`, ended early; seven voters and the load on 6 busy cores). The killed process had 2.7 to 3.0 GB, of which 2.1 GB
was the index in huge pages. The likely cause is the time to free the rest, which precedes the closing of the sockets. That was not isolated, and needs separate machines.

## Safety

Nothing relied on the timeout, as a handover already elects with none. By reading: reads ask a majority, early outcomes are confirmed by term, a lease's clock
continues from a logged time, and a renewal without an entry follows a read round. The explorer's walks now draw true evidence (`show-exits`) and lasting
false evidence (`fake-exits`), also on a faulty voter during a check of progress. `-run WalksWithin -seed-count 150` found no violation.

## Wrong guesses, and what is left

- Turns were expected to shorten a silent failover by half of the jitter. The median gained 6 ms, because the earliest of six draws was already near zero.
  The gain is in the tail and in the successor's site.
- A p90 limit of 300 ms for crashes in `leader-failure` was dropped. At a load average of 100, the evidence came up to 155 ms after the signal, and one gap was 275 ms.
  The simulation checks that bound instead.
- A leader that can send but not receive keeps its followers until it resigns after 360 ms, so that failure takes up to 40 ms longer than silence. The scenario reports it apart.

## The time to free a killed process's memory

Linux frees a process's memory before it closes its sockets. A program that only touched memory and held a socket, killed once for each size on a busy machine, closed it after
2 ms with 10 MB, 89 ms with 1 GB and 398 ms with 3 GB. With 2 GB in huge pages it took 10 ms. So the index costs almost nothing, and the Go heap about 0.1 s for each GB.
With 15 million keys the evidence therefore arrives little before the timeout. None of the remedies was built:

| Option | Why not |
|---|---|
| Ask for huge pages for the heap | The runtime maps the heap piece by piece, so it would need a reserved range. A fault on such a page can wait for compaction, which would move a cost from a rare crash into the p99. A host with `transparent_hugepage=always` does it already. |
| A second process that shares the address space, and so frees it later | It removes the delay at any size. It needs `clone` in assembly for each architecture, and every monitor would count the memory twice. |

With few keys, kernel TCP and 12,000 writes/s, one run had a gap of 184 ms for a crash, and of 386 and 384 ms for a pause and a cut. The slowest write took 254, 532 and 434 ms, and in the next second 37, 68 and 46.

## The expected pause for each failure

| Failure | What ends the wait | Writes resume after about |
|---|---|---|
| The process crashes or is killed | Every connection to it is closed, and its current address refuses a new one. | 150 ms, plus the time that the kernel takes to free the process's memory |
| It is paused, cut off or silently readdressed, or its machine fails | 300 ms of silence, the `election_timeout` | 420 ms |
| It can send but not receive | It resigns after 360 ms. | 460 ms |

The times are for round trips of 20, 30 and 45 ms.
