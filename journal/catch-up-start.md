# The first seconds of a catch-up
Area: transport

**Problem.** On 33 machines, with incompressible values and the links and rate divided by 3, 33 of 40 followers and 192 of 198 leaves had a lag p99
within 250 ms. The records of that run show:

| Late nodes | What their samples show |
|---|---|
| 6 of the 8 relay-only followers, and 1 of the 32 others | In five of them, a catch-up alternated between up to four times the write rate and less than the write rate, for 1 to 4 s at a time. The same nodes kept up with the unpaced live feed. Three were in a site whose relay lost 33% of its CPU time to other virtual machines. The other two were late by up to 1.6 s after short interruptions. |
| 5 leaves in one site | Three stalls of about 0.5 s, each of which affected the leaves of one voter. In one, that voter itself was 397 ms behind. They raised a usual lag of about 130 ms to 300 or 400 ms. |
| 1 relay-only leaf whose feed takes 45% of its link | A catch-up of 22 s, at about 78% of its link's rate |

The records hold neither the pacer's state nor the neighbor that was pulled from. So the causes below were reproduced in the pacer's model, and not traced on those machines.

## A constant delay starved the pacer

A new pacer took its baseline from the connection's pings, whose minimum dates from a time without load. A loaded relay or host adds to it. Above twice the
target delay, a calibration adopted that addition. Between one and two targets it was refused on a smooth path, to keep streams from adopting each other's queue, and the
window shrank to its minimum. Between half a target and one, the window grew slowly. The tests of [the pacer](pacing-noise.md) missed this: they gave it no earlier
minimum, and judged it only after its first 5 s, which is longer than most catch-ups.

- The first four segments meet no queue of their own stream, so their minimum now sets the baseline, within a limit.
- A stream whose window has fallen to a sixth of its peak calibrates, and adopts a small increase too.
- A pacer that has been idle for a second is replaced, so that each catch-up measures its own baseline.

These are shares of a 328 Mbit/s link in the model, in the first second and in the next two, as medians of 21 seeds. They come from a temporary variant of
`go test ./internal/network/transport/mux -v -run ConstantExtraDelay`, which keeps the cases with a constant delay.

| Added to the round trip | 2 ms: before | after | 30 ms: before | after |
|---|---|---|---|---|
| nothing | 99%, 100% | 99%, 100% | 72%, 100% | 72%, 100% |
| 6 ms | 91%, 100% | 97%, 100% | 7%, 35% | 63%, 100% |
| 12 ms | 3%, 2% | 91%, 100% | 1%, 2% | 55%, 100% |
| 8 ms, and up to 4 ms each way | 7%, 34% | 89%, 100% | 1%, 6% | 53%, 100% |
| Up to 20 ms each way, drawn every 50 ms | 26%, 82% | 68%, 82% | 2%, 6% | 22%, 89% |
| Up to 30 ms each way for each segment | 3%, 72% | 8%, 83% | 1%, 31% | 2%, 57% |

A stream that starts behind another's queue takes it for its baseline until the next calibration, at most 5 s later. A delay of just one target that begins
during a transfer still costs rate: 39% of the link remained at 30 ms, from 2 to 4 s after its start.

| Rejected | Result |
|---|---|
| A target of 20 ms and a start gain of 1.7 | Up to 30 points more in the first second, and two to three times the queue on smooth paths |
| A start gain of 1.7, for as long as the delay is under the target | Up to 20 points more in the first second; a queue of 40 ms instead of 14 at 30 ms plus 12 |
| Letting a sender that woke late make up for 4, 8 or 16 ms | It helped only a starved sender, and lengthened the queue under jitter. At 8 and 16 ms the tests' limits failed. |

## Two smaller changes

Neither has been measured by itself.

- A follower left a source after one slow window of 250 ms. A calibration or a short stall can cause one, and each new source starts with a small window.
  It now takes two consecutive slow windows.
- A busy leaf gets its changes every 50 ms instead of 80, for up to 20 syncs a second instead of 12.5. The median leaf's p99 was 162 ms, against a target of 150.
  This leaves 30 ms more for a voter's stall, but does not cover one of 0.5 s: a leaf has no second source.
