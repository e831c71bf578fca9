# The write window: an overload waits in the client
Area: writes

## The problem

[The leader's admission](write-queue.md) sees only its own queue. If its downlink or its CPU is the limit, requests wait in the network and in its receive buffers, where nothing can
refuse them. A client learnt of an overload only from the leader's refusals, and each refused write crossed the full link again.

`experiments/overload` reproduces it with seven voters and a client in each site. With a full downlink the cluster served 3,660 of 9,200 writes/s. With a short CPU it served almost
nothing, most writes ended with an unknown outcome, and leaders resigned in turn. A full uplink already worked.

The [runs on separate machines](time-budget.md) that refused nothing had a second cause: the load generator gave its writes no deadline, and such a write waits.
It now has `--write-timeout`, and a plan has `write_timeout`.

## The design

1. **One signal: the time from sending a write to its early outcome.** It is a round trip plus every wait before the log, on a link, in a buffer or in the leader's queue. It leaves out the commit,
   so a slow disk or a distant quorum does not look like a queue.
2. **The window is the recent rate times the base delay plus a target.** It is at least 4 MiB until the outcomes have been late for 50 ms, and then at least 64 KiB. It outlives a change
   of the leader, or the backlog would flood the next one. Reads and renewals pass the writes that wait for it.
3. **The target falls with the seventh root of the rate,** from 90 ms at 1 MiB/s to 40 ms. Clients behind one queue see the same delay, so they settle at the same rate. With one target for all, any shares are stable.
4. **A backlog that sets a new peak four times in a row, 200 ms apart and while writes succeed, is an overload.** A failover, a stall, a burst and blocking callers do not.
   A new write is then refused at once if the backlog ahead of it exceeds a 50th of its timeout. It was never sent, so it is not applied, and it costs the leader nothing.
5. **The base rises** by a step between two outcomes while there is no congestion, and to a delay that a smaller window has not lowered.

A node forwards etcd writes with the same client. The window replaces the limit on calls in flight that each refusal of a write lowered, and the shedding that needed such a refusal.
That limit remains for reads. Nothing changed on the wire, so the window also works with a leader of version 2.

## Measurements

`experiments/overload` for 7 s with timeouts of 3 s, old and new alternately, three runs each, on a machine with 32 cores whose host withheld some CPU. The figures are from 2 s on.
No new run had an error other than a refusal, or lost a lease. The old build lost 20 of 30 leases in one run on the shared core.

| Limit, and writes/s offered | Build | Served, thousands/s | The smallest site's part | Refusal p99, ms | Served p99, ms | Other errors |
|---|---|---|---|---|---|---|
| A downlink for 9,200; 27,000 | Old | 5.7, 6.0, 6.0 | 33% | 215 to 231 | 367 to 403 | None |
| | New | 8.8, 8.8, 8.7 | 29, 33, 25% | 132, 1, 147 | 264, 247, 572 | |
| An uplink of 200 Mbit/s; 21,000 | Old | 7.7, 7.6, 7.6 | 32 to 33% | 199 to 282 | 329 to 509 | None |
| | New | 7.7, 7.7, 7.7 | 33% | 1 to 3 | 224 to 232 | |
| A core for each voter; 75,000 | Old | 75, 30, 41 | 33, 24, 24% | None, 1,113, 765 | 163 to 3,028 | 0; 88,495; 10,945 |
| 240,000 | New | 91, 82, 68 | 31, 28, 27% | 8 to 12 | 227 to 272 | |
| One core for all voters; 15,000 | Old | 0, 7.1, 2.0 | 28 to 29% | 248 to 757 | 439 to 1,662 | 75,000; 0; 0 |
| 60,000 | New | 3.0, 9.1, **0.8** | 16, 17, 30% | 8 to 157 | 388 to 590 | |

Twice the target delay served 92, 85 and 109 thousand with a core for each voter, and 2.9, 12.4 and 2.1 on one core. It was not taken, because on a full downlink that delay is
a queue in front of Raft's messages. On a full downlink, reads in B and C had a p99 of 134 to 591 ms, against 50 to 99 ms with the old build, which left a third of the link unused.

One run of 30 s on the downlink served 9,008 writes/s in equal parts, with a refusal p99 of 33 ms. The write p99 was 62 to 74 ms before it and 86 to 92 ms 2 s after it, on a busy machine.
One leader's kill at 30,000 writes/s refused nothing.

With 300,000 puts/s offered for 3 s and no deadline, the old build served 261, 297 and 212 thousand, and the new one 269, 193 and 297. The noise exceeds any difference.

`go test ./internal/testkit/simulation -run OverloadOfTheDownlink -v` has simulated time, three voters, an unbounded queue, and three times the downlink's capacity.

| Offered from A / B / C | Before: served; the smallest site's part; longest read | After: served; the smallest part |
|---|---|---|
| 1 / 1 / 1 | 80%; 24%; 1.9 s, with an election | 91 to 94%; 30% |
| 2 / 0.5 / 0.5 | 78%; 17%; 1.8 s, with an election | 89 to 94%; 29% |
| 0.5 / 0.5 / 2 | 19%; 0; 4.6 s, with an election | 93 to 94%; 31% |
| Through the etcd listeners of a leaf and a follower | 24% | 86 to 91% |

`peerlog demo` at 30,000 writes/s on three shared cores, one run each. Its writes now have a timeout of 30 s.

| | Served | p50 | Longest gap | Result |
|---|---|---|---|---|
| Before | 6,856/s | 9.6 s | 3.4 s | Failed at the limit of 256 MiB |
| With the window | 7,833/s | 11.4 s | 7.4 s | The same |
| With the timeout too | 10,101/s | 0.7 s | 0.4 s | Passed, and reported its refusals |

## What failed

The percentages are of the simulated downlink's capacity, each change added to the last.

- **The highest rate of any write,** as in BBR, served 65%. Outcomes arrive in bursts, so one write's rate was up to three times its client's share, and the windows oscillated.
  The higher of two intervals' mean rates, with a lower target, served 87%.
- **The leader's limit of 100 ms** refused writes at each hiccup of its commit window. At 250 ms it served 93%. Through etcd listeners it stayed at 79 to 92%, and the mean of the two intervals gave 85 to 94%.
- **The start of an overload looks like a step.** One client then had a base that was 90 to 130 ms too high. So a declared overload drops the step.
- **The base crept.** Two clients took each other's queue as their base in turn, up to 600 ms in the model of `write_window_test.go`. No test with clients that start together showed it.
  A rise that left only a quarter of the target ended that, but served 25 to 41% after a real step. A rise that needed a fourfold loss of rate still crept to 460 ms.
  It now needs twice the target for 1 s, or the target and a threefold loss for 5 s.
- **A least window of 16 KiB** served half as much as no window on a machine whose scheduler delayed every message by 400 ms. A smaller window does not shorten such a delay.
- **100 ms more for the wait within the leader,** found by subtracting the pings' round trip, should bridge its stalls. It served 76 to 86% through etcd listeners, and showed no gain with a short CPU on a noisy machine.

## What is open

- With all voters on one core, the rate varies tenfold between runs, the leader's site gets up to 63% of it, and the leader changed once in each run. Earlier builds of the window served 8 to 20 thousand there on another host.
  The cause is not traced. The capacity under a short CPU is not known well enough to claim 80% of it.
- Many clients that each send little have no growing backlog, so their writes wait, and only the leader's queue refuses them.
- Only the downlink was overloaded for 30 s on real processes.
- A path that becomes longer by one to two targets during an overload can cost up to two thirds of the rate until the overload ends.
- A new client's first 4 MiB take 2 s of a shared link of 2 MB/s. In the model the base then still crept to 630 ms.
- After a step of 300 ms, the [send window](send-window.md) carried only 75% of a steady load, because its base rises only behind little data. That backlog now counts as an overload.
- A write with no deadline still waits, up to the client's limit of 256 MiB. Refusing it would fail a loop of `TxnAsync` that works today.
- Clients of version 2 have no window, and now wait up to 250 ms in the leader's queue.
