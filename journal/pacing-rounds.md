# A simpler pacer, which was not adopted
Area: transport

## Problem

The [pacer](pacing-noise.md) has 791 lines and two controllers, a window and a ceiling on the rate. Its constants were found by a search against the model's five seeds.
With `-pacer-seeds 40`, 6 of the 32 cases of `TestPacerYieldsOnlyToItsOwnQueue` fail, and hosts that stall for tens of milliseconds cost it much of its rate.

## The replacement

It has 463 lines, controls only a rate, and needs neither aligned clocks nor reports of loss. To try it:

```sh
git apply experiments/round-pacer/round-pacer.patch
go test ./internal/network/transport/mux -v -run 'Pace|Streams|Constant' -pacer-seeds 40
```

- Only the least delayed segment of each round counts, and rounds grow with the jitter.
- The rate rises only to one that was delivered with no queue. A probe is at most a budget of 1 to 20 ms ahead of it, which bounds the queue that it causes.
- Two delayed rounds start a drain. The link is busy from before the queue until its end, so the mean rate over that time is the spare rate.
- After each drain, the base round trip is measured again at the full rate. A delay that stays level at an eighth of the rate joins the base.
- Segments leave at a constant interval and vary in size, because jitter delays a denser flow more.

## Result

| In the model, unless said otherwise | Present | Replacement |
|---|---|---|
| Cases of the 32 that fail at 40 seeds | 6 | 1: 80% of the link at 10 Mbit/s with 1% loss |
| Longest queue at p99 of any seed in those | 142 ms | 86 ms |
| Four streams with unaligned clocks on an erratic path, queue at p99 | 118 and 187 ms ([earlier](pacing-noise.md)) | 22 and 32 ms |
| Three hosts that each stall for 60 ms after 200 ms, on average: median and worst share of 30 seeds | 65%, 19% | 77%, 54% |
| For 25 ms after 50 ms: queue at p99, median and p90 of 30 seeds | 52, 113 ms | 34, 56 ms |
| For 20 ms after 200 ms: the same | 33, 39 ms | 36, 41 ms |
| A short snapshot with stalls of up to 25 ms at a round trip of 30 ms, p90 of the queue | 32 ms | 39 ms |
| Simulated smooth link, 64% of it appends: added to them at p99 | 14.5 ms | 21.6 ms, and 29 to 58 ms in three other variants; the limit is 25 |
| `snapshot-contention`, real processes, queue at p99 | 17.8 ms | 27.9 ms |
| `reference`, real processes, queue at p99 | 25.5 ms | 51.2 ms |

The stalls are those of `TestPacerDoesNotCollapseOnHostsThatStall`, which was written after the replacement's constants were chosen.

The last two rows are one run each, with `--size medium --seed 1`, on a machine that other work overloaded. They are no fair comparison: the load averages were 142 and 73 for the
present pacer, and 483 and 340 for the replacement, whose `reference` run was stalled for 12% of the time against 4%. They also precede three small changes that shortened its queue in the model.

The replacement is better under heavy noise. On a quiet path it holds a longer queue, because it must build one to find the link's limit, where a window stays at its target.
That path is the common one, and the real runs showed no gain, so the present pacer stays. What could change the decision is a tighter window on smooth paths, and many alternating runs of `reference`.

## What failed on the way

| Attempt | Result in the model |
|---|---|
| The lowest round trip as the base | 0 to 12% of the link with 60 ms of jitter. A dense flow almost never sees that minimum. |
| The delivery rate at the start of a drain as the new rate | A queue of 300 ms beside 70% of other traffic. A stream that sends too fast displaces that traffic, and is delivered above the spare rate. |
| A base measured during the drain | 13% of 1 Gbit/s at 1% loss, where the delay falls with the rate as a queue does. Measuring it after the drain gave 57%. |
| A probe budget that grows with the distance from the last drain's rate | 71 to 81% under radio jitter in most cases, against about 90%: a false drain then holds the rate down. |
| One timing for the start and the steady state | 31 to 34% of 1 Gbit/s in the first second, against 72%. Long rounds reject noise, and slow the start. |

I expected a few rules to need few constants. The replacement still has about 25, and a search over them moved it along a trade-off between the queue and the start, not off it.

Neither pacer has a floor at the write rate. On a link that cannot carry that rate, a floor would fill the queue that heartbeats share.
