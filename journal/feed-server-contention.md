# What a feed server with thousands of leaves waits for
Area: feed

## Problem

In the [fourth run with 30,000 trucks](time-budget.md#30000-trucks), feed servers lagged by up to 5 s on three of their eight cores, and 3% of the trucks were not current 18 s after a fault.
A truck made three to four handshakes for each subscription, and some writes waited for 400 ms in their client.

## The lag

That run had only CPU profiles. During a lag, a server applied 0 to 2,500 writes in each 400 ms instead of 9,000, and then caught up at 100,000 a second. Its machine was 20 to 30% idle.
Block profiles of one server with 4,500 to 6,000 trucks, on a busy machine or on two cores, showed thousands of goroutines in the queues of a few locks.

| Cause | Evidence | Change |
|---|---|---|
| Each sender that saw the store ahead of the [router](leaf-router.md) queued for its exclusive lock, mostly to find the work done. | 1,700 of 4,500 senders waited there on average. | One pass runs, and its end releases all waiters. No reader waits for a read of the log. |
| Each leaf advanced its hold twice a second, under the exclusive lock of the log, which appends need. | 16,000 s of waits in 20 s, in one of two runs on two cores | The holds have their own mutex. |
| Each advance of the fresh time, four a second, woke every sender at once. | By reading | A sender runs before its own heartbeat. From 1,000 leaves, the log index shares that packet, so a leaf gets two packets a second instead of four. |
| The transport's monitor held its mutex for the whole walk. Each handshake takes it several times. | 39% of the time with 3,400 leaves, and 45% during the redial | It releases the mutex after each 64 peers. The member list is read without it. |
| Heartbeats and pings took five mutexes that the server's own reader and apply loop need. | They led the profile once the first four were gone. | Those values are atomic. |
| A sender with a waiting ReadIndex sent a message for each applied entry. A lag makes thousands wait, which prolongs it. | 146 messages for a backlog of 200 entries, in simulation | After 40 ms it polls at growing intervals, and sends once. |

On a quiet machine of 32 cores, one server with four cores takes 5,000 trucks after the loss of another, and then all of them redial. The runs alternate between 7652a46c and cb17708d, which also has the next section's changes.

```sh
SERVER_CPUS="A:0-3 C:4-7" OTHER_CPUS=8-31 experiments/carrier/run_local.sh peerlog experiments/carrier/one_server.toml 4 1250
```

| Three runs of each | Before | After |
|---|---|---|
| The server's lag p99, ms | 265, 211, 237 | 157, 179, 183 |
| Its cores | 2.9, 2.7, 2.8 | 2.5, 2.5, 2.6 |
| The trucks' lag p50, ms | 66, 62, 61 | 55, 54, 55 |
| Late samples of trucks, outside their own catch-up | 10.8%, 6.8%, 8.1% | 4.0%, 4.1%, 4.3% |
| Waits for the router's lock in 20 s, in a build with a block profile | 9,030, 6,479, 7,913 s | about 50 s or less |
| Waits to advance a hold | 435, 428, 617 s | 47, 58, under 21 s |
| Waits for the fresh time | 738, 219, 256 s | none among the top six |
| The last truck is current after the loss, s | 4.4, 3.8, 3.7 | 3.6, 3.7, 3.6 |
| The last truck is current after the redial, s | 7.8, 8.3, 8.0 | 7.2, 7.7, 6.2 |
| The median truck is current after the redial, s | 3.3, 5.0, 3.3 | 4.3, 3.9, 3.5 |

The recovery hardly changes here, because four cores admit only 1,000 handshakes a second. The largest remaining waits, up to 660 s, are for the mutex of that admission.
The changes were not timed one by one, beyond the waits for each lock. No local run reproduced a lag of seconds on a server with idle cores, so it is an inference that these causes add up to that.
[The next run with 30,000 trucks](final-figures.md#30000-trucks) met the 10 s, and still had such lags on machines with steal.

## The handshakes

These counts are from the simulated network, for one leaf of a large fleet. The tests are in `fleet_share_test.go`.

| Case | Before | After | Change |
|---|---|---|---|
| Handshakes after a long outage, with three relays | 4 | 1.0 to 1.8 | A hung dial to a relay yields to the previous feed server for 1 s, and a new subscription ends the dials to the other servers. |
| Handshakes of a relay-only leaf after a reset, with six relays and a server that answers 300 ms late | 8 to 9 | 3, rarely 4 | The next relay is asked after 1.2 s, and not after 300 ms. Two of the three handshakes reserve the next circuit. |
| Time until a subscription, after the silent loss of a site with five servers | 5.0 to 6.9 s | 0.6 to 3.0 s | The leaf tries two servers of a site, its previous one included, before another site. |

The first change exposed an older fault. The search slept until its next new attempt, so for up to 3 s of an outage no dial to the previous server was pending.
A relay's answer had usually ended that gap. The search now wakes for the retry.

The costs: such a leaf takes 1 s longer to reach a relay after an outage, and a relay-only one 0.9 s longer to pass over a silent relay.

## The last 3%

Nearly all were on one machine of trucks in each phase: all 1,052 after the loss of a site, and 785 of the 838 after the redial, on another. The other 53 were on a third.
Those machines had 31 to 49% steal. For about 9 s the first two moved about half of their usual traffic or less, with more time in the kernel than in the process, and their own clients timed out too.
So that figure probably measured the benchmark. Without them, the slowest machine had 90% of its trucks current after 8.4 s or 10.0 s, and of its relay-only trucks after 10.3 s or 10.7 s.

The latest of the 240 full copies were also on machines with 55 to 65% steal. The one with 36 s was in the catch-up after its own outage, at about the write rate.

## An independent check

A model tester read the changes to the router, the holds, the heartbeats and the demand, and found no fault. On real processes, with paused and killed feed servers, 1,400 linearizable reads on leaves were all current,
and the watches of two leaves had as many events as there were puts. One of those was a leaf of 5ff527e, which a voter fed. One seed of the history checker (7301, with 94 faults) passed. None of these runs had the 1,000 leaves from which the index shares the heartbeat's packet.

## Wrong guesses

- **The pacer.** The rate during a lag fell and then tripled every 400 ms, as a collapsed window does. I built a minimum rate of 1.5 times the log's for the backlog of a feed server.
  In simulation, with 10 to 60 ms of varying delay, a backlog of 700 ms was gone within 600 ms with or without it. So it was not added. It remains a suspect for the lags under steal.
- **The write window.** In a model of a client at 6,000 writes/s, no delay of 60 to 300 ms, for up to 1.3 s, made a write wait for the window.
  It shrinks only when outcomes are about 70 ms late, and their p99 was 74 and 69 ms in all. The waits came in one period of 1.3 s, only on the two machines with 26 and 46% steal. Their cause is unknown.
- **A benchmark on two cores.** 6,000 trucks and 18,000 writes/s saturate them with either build, so it showed the queues but no gain.
