# Pacing bulk streams by delay
Area: transport

Replaced later: the pause and the treatment of jitter, by [pacing-noise](pacing-noise.md).

[A later entry](pacing-noise.md) replaces the pause and extends the treatment of jitter.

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

Simulated link with an unbounded queue, appends every 10 ms on the same connection (`go test -v ./internal/network/transport/mux`):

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

## The first seconds on a busy host

`chaos --scenario reference --size medium --seed 1` often exceeded its limit of 50 ms for the queue at p99. Traces of the pacer showed one
paced stream on the link, and two causes. Bunched acknowledgements let it send beyond its window, and it kept doing so into its own queue.
And one calibration during a stall added 30 to 50 ms of noise to the baseline, which the stream then filled with queue.

The first step slows sending beyond the window to the delivered rate, stops it when the latest round trip shows a queue, halves the allowance
for spread, and limits a sample's gain to 1.25 once a queue has appeared. The second lowers the noise when a round's minimum is below the
baseline. The stop, the halving and the lowering apply in a stream's first 6 s.

Each figure is the p99 in ms of one run on 8 cores. A star marks a snapshot that took over 50 s.

| | Host stalled up to 5% of the time | Host stalled 19% to 38% of the time |
|---|---|---|
| Before | 49.6, 61.2, 55.2 | 161.7, 106.1, 40.3\*, 17.0\*, 2.6\* |
| First step | 61.0, 28.5, 88.6 | 45.6, 65.6, 136.2, 25.9\*, 11.9\* |
| Both steps | 32.2 | not measured |

With both steps, `snapshot-contention` uses 99% of the link, with a queue of 16.6 ms at p99. In the model
(`go test -v -run BusyHost ./internal/network/transport/mux`; 2 ms round trip; median and p90 of 60 seeds):

| Readers stall for up to | Before | Both steps |
|---|---|---|
| 10 ms | 40, 58 ms | 24, 25 ms |
| 15 ms | 47, 71 ms | 26, 29 ms |
| 25 ms | 72, 114 ms | 30, 35 ms |

Lowering the noise for a stream's whole life, or limiting each increase to 8 to 20 ms, failed the model's tests of long transfers. So did
the other durations from 5 to 10 s. Those tests are close to their limits at five seeds, so 6 s is not a measured optimum.

Still open: in the starred runs, stalls cut the ceiling again and again on an idle link, to as little as 155 KB/s.

## A limit on adopted noise

The same scenario still exceeded its limit in some runs. In each of three traced failures, one stream was at least 5.9 s old when a
calibration adopted 31 to 69 ms of noise. Earlier calibrations had measured under 15 ms.

The conservative phase now lasts 16 s. During it a calibration raises the noise to at most 6 ms plus three times the delay that all round
trips of the last 250 to 500 ms share. Once a queue has appeared, a sample's gain is at most 1.15.

The table counts the runs above 50 ms, on machines with 8 cores. Four earlier variants of the limit, each for 12 s, are pooled.

| | Host stalled under 5% of the time | Host stalled more |
|---|---|---|
| Before | 2 of 30 (65, 81 ms) | 2 of 6 (61, 100 ms) |
| Earlier variants | 1 of 56 (68 ms) | 2 of 14 (77, 92 ms) |
| **Now** | 1 of 32 (56 ms) | 3 of 18 (61, 66, 98 ms) |

These samples are too few to prove a gain, and the scenario can still fail. Two more runs of the present version, with snapshots of 43 and
55 s, are not counted. The model is clearer: in `TestPacerDoesNotAdoptLongStallsAsNoise`, the p90 of 80 runs fell from 103 to 46 ms, and
the share of the spare rate from 82% to 78%. `snapshot-contention` passed 8 of 8 runs, with a queue of 13 to 22 ms at p99.

A fixed limit of 8 ms for 12 s kept all 17 runs under 39 ms, but left the model's stream 1% of the link behind a constant extra delay.

The constants are no optimum. Of several thousand combinations, they are among the few that pass the model's tests at their five seeds.
With `-pacer-seeds 40`, 5 of the 32 cases of `TestPacerYieldsOnlyToItsOwnQueue` failed before and 6 fail now, and jittery paths lose up to
5 points of link use in their first minute.

## A large snapshot

`snapshot-contention` was run once with its constants changed: 2 GiB of random values, a link of 500 Mbit/s with a 2 s queue, 3,000 writes/s, three voters, and only the direct transfer.
The data was on tmpfs, and the run had 8 cores of a machine with a load average above 130. The erased follower was ready after 36.4 s, and the link was 99% used.
Heartbeats queued for 15.2 ms at p99 and 17.6 ms at most. No write failed, and there was no election. `scripts/plans/snapshot.toml` has the case of 15 GB for separate machines, which has not been run.
