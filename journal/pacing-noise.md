# Pacing through jitter, loss and a busy CPU
Area: transport

Replaced later: the first baseline, by [catch-up-start](catch-up-start.md).

## Problem

The [pacer](pacing.md) took any delay of more than 24 ms above the minimum round trip for its own queue. With 60 ms of jitter each way a
catch-up ran at 0.2 MB/s, on a link that carried the live feed, and never ended. TCP delivers in order, so each segment of a dense flow
waits for the slowest one before it. Jitter, and 1% loss on a fast link, then raise every sample, as a queue does.

## Steps

One stream on the simulated network, at 50 Mbit/s and 40 ms with up to 60 ms of jitter each way; one run each.

| Step | Share of the link | Queue at p99 |
|---|---|---|
| Version 1 | 3% | 0 ms |
| Calibrate: halve the rate, and add the delay that remains to the baseline. Keep sending while acknowledgements stall. | 96% | 101 ms |
| And a ceiling on the rate, cut by a tenth when the mean round trip rises | 84% | 86 ms |
| And a pause at each cut, with a threshold that follows the noise | 95% | 54 ms |
| And smaller steps for the ceiling | 92% | 33 ms |

I expected the baseline to be enough. It restores the rate, but a window that covers the longest delay waits in the queue whenever the delay
is shorter. Only a limit on the rate prevents that. The ceiling applies only once acknowledgements have arrived in bunches, because a
window reacts faster on a smooth path.

## Result

Those runs differed too much from each other to compare designs, so the tests now also drive the pacer from a model without goroutines.
These are medians of 11 seeds, over 60 s after the first 5. Each cell has the share of the link and the queue at p99 in ms, with version 1's share in brackets.

```sh
go test ./internal/network/transport/mux -v -run PacerYieldsOnly -pacer-seeds 11
```

| Each way | 10 Mbit/s, 80 ms | 50 Mbit/s, 40 ms | 100 Mbit/s, 2 ms | 1 Gbit/s, 30 ms |
|---|---|---|---|---|
| Up to 30 ms for each segment | 96%, 29 (96%) | 96%, 33 (57%) | 96%, 48 (49%) | 96%, 25 (4%) |
| Up to 60 ms for each segment | 93%, 35 (22%) | 95%, 33 (2%) | 92%, 36 (1%) | 95%, 29 (0%) |
| Up to 60 ms, drawn every 5 ms | 94%, 40 (27%) | 93%, 47 (2%) | 90%, **51** (2%) | 94%, 41 (0%) |
| Up to 30 ms, drawn every 50 ms | 95%, 34 (93%) | 94%, 44 (12%) | 92%, **54** (18%) | 91%, 45 (1%) |
| 1% loss | 86%, **64** (92%) | 93%, 38 (73%) | 99%, 14 (100%) | 95%, 29 (8%) |
| Readers that run a quarter of the time | 96%, 36 (94%) | 96%, 32 (82%) | 95%, 33 (62%) | 96%, 30 (83%) |

The worst seed of any cell had 72% and 119 ms. Smooth links keep 99%.

## What it costs

- **A slow link with loss is worse than before**: 86% and 64 ms against 92% and 41 ms.
- **A burst of other traffic on an erratic path is met later.** When it takes 70% of a link with 30 ms of jitter, the queue reaches 140 to 285 ms.
  Version 1 had 91 ms in one run.
- **Streams whose clocks are not aligned** calibrate at different times, and on an erratic path take each other's queue for noise. Four of them held
  118 and 187 ms, against 27 and 52 ms. On a smooth path they improved, from 107 to 34 ms.
- The first 5 s under 60 ms of jitter reach only 31 to 65% of the link. When that jitter begins during a transfer, the next 15 s reach 52 to 76%.

## What failed

| Attempt | Result |
|---|---|
| Restoring the rate when a cut does not lower the round trip | A stream with 30% of the link drains its queue slowly, so it took that queue for noise: 135 ms for good. A long calibration now decides. |
| Accepting any measured noise | The same stream adopted 166 ms of its own queue in one step. An increase is now limited, and refused while the round trip is moving. |
| The old controller on paths with rare losses | 64% at 50 Mbit/s and 77% at 10, with the calibrations that were needed to tell those paths apart |
| Sending into a stall only for as long as recent stalls lasted | 83% and 86% in two cells that had 87% and 93% |
| Lowering the ceiling with the window | 44% at 1% loss |
| A calibration each second while the rate is unknown | 80% on a link with a loss every 165 ms, and 94% with a doubling interval |
| Pacing by the measured round trip, with no bound | A feed that fell behind on a 100 KB/s link measured its own unpaced backlog, and went silent until its child gave up. Segments are now at most 250 ms apart. |
| A search over 23 constants, one at a time | The score improved by a tenth, in two constants. The large errors were in the logic, and traces found them. |

There is no explicit floor at the write rate. On a link that cannot carry that rate, a floor would fill the queue, and on the others the
shares above exceed it unless the writes take nearly all of the link. Not modelled: a sender that is starved of CPU, and TCP's own window.
