# Pacing bulk streams by delay

## Problem

A snapshot fills the queue of the slowest link on its path, and appends and heartbeats then wait in that queue whichever connection
they use. It must take at least 85% of the spare rate, while write latency stays within about 15 ms of its floor.

## Options

Earlier measurements, on a real TCP stack at 50 Mbit/s and 40 ms with a 1 s queue; heartbeat round trip at p99:

| | p99 |
|---|---|
| Same connection, large windows | 794-998 ms |
| Separate connection, cubic | 634 ms |
| Separate connection, BBR | 97 ms |
| Window that moves by one 16 KiB chunk per round trip toward 25 ms of queue | 69 ms |

BBR alone is not enough, because a relay or proxy ends the TCP connection and hides its queue. A fixed rate needs an operator who knows
every link. The additive window would need about 230 round trips to fill 1 Gbit/s at 30 ms, and 25 ms is more than the latency budget.

## Chosen

Each paced segment is acknowledged when it arrives, not when it is read, so a slow disk is not taken for a queue. The bytes in flight
at sending, over the round trip, give a delivery rate. The window is that rate times (base round trip + 8 ms). It grows by a ratio,
and shrinks in one step when every sample of a round is above the target. Sends are spread over the round trip.

Simulated link with an unbounded queue, appends every 10 ms on the same connection (`go test -v ./internal/transport/mux`):

| Link | Round trip | Appends | Share of the spare rate | Added to appends at p99 |
|---|---|---|---|---|
| 50 Mbit/s, **not paced** | 40 ms | light | 99.9% | 2,645 ms |
| 50 Mbit/s | 40 ms | light | 99.5% | 10 ms |
| 50 Mbit/s | 40 ms | 32 Mbit/s | 99.7% | 15 ms |
| 100 Mbit/s | 1 ms | 24 Mbit/s | 99.6% | 12 ms |
| 1 Gbit/s | 30 ms | 240 Mbit/s | 99.9% | 6 ms |
| 10 Mbit/s | 80 ms | 1 Mbit/s | 99.1% | 21 ms |
| 10 Mbit/s | 600 ms | 1 Mbit/s | 96.0% | 225 ms |

With real processes (`chaos --scenario snapshot-contention --size small --seed 4`: 40 Mbit/s, a 2 s queue; one run each, load average over 100):

| | Heartbeat queueing at p99 | Longest acknowledgement gap | Elections |
|---|---|---|---|
| `SetPaced` disabled | 2,004 ms | 517 ms | 3 |
| Paced | 42 ms | 60 ms | 0 |

## The base round trip

A stream that starts behind another's queue takes that queue for its base, and adds its own on top. So every paced stream pauses for
about 26 ms at each multiple of 5 s on the wall clock, and the base is the minimum of three such periods. With four streams started
1.7 s apart, the queue at p99 is 46 ms without the pause and 12 ms with it. Across machines this assumes that their clocks agree within
about 10 ms; if they do not, only this benefit is lost.

## Jitter

The first version took jitter for a queue. On the simulated link it got 72% just after 15 ms of jitter each way began. In
`snapshot-contention` it got 57% relayed and 82% direct, at a load average of 120 on 32 cores. The target now includes the smoothed gap
between a round's mean and minimum. One run each:

| Allowance | Load average | Link use: relayed, direct, to a voter | Heartbeat queueing at p99 |
|---|---|---|---|
| none | 120 | 57%, 82%, 99% | 16 ms |
| up to 24 ms | 175 | 87%, 100%, 94% | 46 ms |
| **up to 16 ms** | 143 | 99%, 95%, 97% | 42 ms |

It costs 2 to 3 ms on the simulated links whose appends are bursty, and much more on an overloaded machine, as the last column shows.

## Fairness

Four streams on one link first got 8% to 41% each. I guessed that the cause was their resuming together after the pause, which would
inflate the latecomers' base, and tried a lone measuring segment in the middle of the pause. The smallest share was still 11%.

A trace showed the real cause. A 28,267-byte window holds six 4 KiB segments, so a sample supported 0.98 x 24,576 + 4,096 bytes: rounding
cancelled the additive term, and the window never moved.

| A window counts as full when it has no room for | Shares of four streams | Added to appends at p99, one stream, 50 Mbit/s |
|---|---|---|
| (never) | 8-41% | 10 ms |
| its own segment size | 20-36%, 4 runs | 16 ms |
| **a 4 KiB segment** | 21-31%, 24 runs | 10 ms |

Packet loss has [its own entry](packet-loss.md). Not tested: competition with a loss-based flow that keeps the queue full.
