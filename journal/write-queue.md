# The leader's queue: fairness and overload
Area: writes

Replaced later: the client's part, by [write-window](write-window.md).

## The problem

The first release had one FIFO queue of 32 MiB, and 64 MiB in flight. On a link of 4 MB/s that is 24 s. At 2.7 times the capacity it
acknowledged no write whose caller still waited, and lease renewals waited in the same queue.

## The design

1. **A commit window** keeps the backlog out of the log, where it could be neither reordered nor dropped. It is the highest recent commit rate
   times the base latency plus 25 ms. A fixed window of 1 MiB was rejected: it caps a cluster with a round trip of 20 ms at 50 MB/s.
2. **A fair queue** shares work by class, member and connection. Flows are ordered by the expected end of their next write. With start times
   alone, 100 expensive connections tie, and a cheap one waits for all of them.
3. **Admission** refuses a write whose own connection would wait for more than 100 ms. A stall gives no rate, so it refuses nothing.
4. **The client** decides when a caller fails. Only it sees whether its backlog grows while the leader works. A failover, a burst and many
   blocking callers all give a backlog that does not grow, and fail nobody.

## Measurements

`go test ./internal/testkit/simulation -run OverloadIs -v -overload-duration 30s`: simulated time, three voters, an uplink for 250 writes/s,
750 offered, timeouts of 3 s. No write had another outcome than served or refused, and no lease ended.

| Callers | Capacity served | Refusal p99, from 2 s on | Refusal p99, all | p99 before; 2 s after | A light user's p99 before; during |
|---|---|---|---|---|---|
| One client | 92% | 185 ms | 670 ms | 29; 29 ms | 30; 81 ms |
| 25 clients | 88% | 177 ms | 322 ms | 39; 39 ms | 30; 79 ms |
| One `Order` | 83% | 161 ms | 515 ms | 51; 29 ms | 30; 78 ms |

The refusals at the start are late on purpose: for two samples of 200 ms, an overload looks like the backlog after a stall.

## What failed

- **Draining the window to measure the base latency** gave 58 ms for a true 26. The refill follows at once, and probably commits together
  with the probe. The light user's p99 was 302 ms. Shrinking the window to a quarter instead gave a base of 27 to 32 ms, and 109 ms.
- **A flow's own rate was no estimate at the start**, when the window is closed and nothing is served. 1.5 MB were admitted, which is 1.5 s.
  The window's rate now bounds the wait too. Many connections still each admit their first writes, and those take up to 1.9 s.
- **An ordered stream never recovered.** After one refusal every write in flight is refused for its predecessor, and so is each write sent
  meanwhile. Its p99 stayed at 112 ms at 40% load, and it got 77% of the capacity. The client now holds the successors of a refused write.
- **Rates from bursts of acknowledgements** were up to 3.5 times the link's. A sample now starts at the previous application. Together with
  the admission by the window's rate, that took the light user beside an ordered stream from 143 to 81 ms.
- **A window in plain bytes** let an import of small keys queue far more than 25 ms of application. Each change now counts 512 bytes more.

## Two later corrections

Both showed as rare failures of `TestOverloadIsRefusedAndTheCapacityServed`. The figures are from 6 to 18 runs of it each, with 10 s of overload.

- **An ordered stream drained the queue after each refusal.** The successors of a refused write were admitted, and the evaluator refused them only
  behind the whole queue. The client could not send them again before that. Admission now refuses them at once. The share of the capacity rose
  from 80-86% to 92-93%, and the refusals' p99 fell from 159-229 ms to 150-156 ms.
- **Each of 25 connections estimated its wait from the whole rate.** A write could wait until its timeout, which is an unknown outcome. The estimate now
  divides the rate among the busy flows. The served writes' p99 fell from about 930 to 470 ms. The price is more refusals on the full uplink: 87% of the capacity, against 89%.

## Latency that is not congestion

A higher base latency and jitter both look like a queue. The window then shrinks, the measured rate falls with it, and it shrinks again. Only
a probe ended that, up to 3 s later. `chaos --scenario skewed-sites` had a write p99 of 2.9 s at size small, and a p50 of 6.9 s at size medium.

- **A step sets the base latency at once.** A queue raises the latency batch by batch, and at most in proportion to the bytes in flight. So a batch
  that takes twice as long as its predecessor, with less than twice the load, measures the base. This alone took the p99 at size small to 141 ms.
- **A stall of 25 ms or more adds to the window** for 1 to 2 s: three times its length, at most 100 ms, at the rate from before it.
- **A base above 67 ms gets a larger margin.** A batch can wait for two syncs, and the base is only one. In `commit_window_test.go`, with syncs
  of 225 ms, writes otherwise waited up to 365 ms for the window throughout; now none waits after the first second.

At size medium, p50 is now 40 ms and p99 258 ms, with a load average of 100.

What failed:

- **Restoring the earlier rate when a probe found a higher base** also restored the assumed initial rate. A burst on a link of 1 MB/s then made
  the leader resign (`TestBurstWaitsInsteadOfFailing`). Without that rule the test still failed 1 run of 5, because the first window of 48 MiB/s
  is over 2 s of that link. At 12 MiB/s it failed 3 of 160 runs, and at 4 MiB/s none of 127. In the model, 12 MiB/s delayed the first writes of a new
  leader at 30,000 writes/s by up to 25 ms. At 4 MiB/s the window needs about two more round trips to grow; that delay was not measured.
- **Counting steps and stalls during a backlog** is a feedback loop: a voter acknowledges a backlog in groups, which grow with the window. With
  small steps counted, the light user beside an ordered stream had a p99 of 160 to 657 ms in 48 runs. For 1 s after a backlog, stalls now do not
  count and a step must be 100 ms larger. That gives 71 to 90 ms in 48 runs.
- **That exclusion let the window collapse on busy CPUs.** At 60,000 writes/s and a load average of 150, p50 was 1,039 and 199 ms, against 50 and
  41 ms with the window's 25 ms raised to 1 s. Stalls of small writes above 12 MiB/s therefore count during a backlog too. At a load average
  of 60 that took p50 from 36 and 30 ms to 26 and 26 ms. Under such an overload, a light user can wait up to 100 ms longer.

## Cost

`peerlog bench --rate 200000 --duration 2s --keys 20000` on three local voters, at a load average of 55 to 70, alternately: 161,000, 146,000 and
108,000 writes/s with the window, and 155,000, 136,000 and 114,000 with its 25 ms raised to 1 s. At 250,000 offered, the code from before
this change reached 142,000 and 116,000, and the new code 100,000 and 125,000. The noise exceeds any difference.

Against the first release, three alternating runs on a shared 32-core machine with a load average of 26 to 33. No run had an error.
The command is `scripts/bench-local.sh BINARY "--relays 0 --site-rtt 20ms,30ms,45ms" --duration 3s` with the flags below.

| Flags | Build | p50, ms | p99, ms | Leader CPU, µs per write |
|---|---|---|---|---|
| `--rate 30000` | First release | 24.8 / 23.8 / 23.8 | 34 / 30 / 27 | 63 / 85 / 85 |
| | Now | 23.9 / 24.3 / 24.1 | 30 / 34 / 31 | 92 / 95 / 94 |
| `--rate 30000 --incompressible` | First release | 24.0 / 24.0 / 24.3 | 29 / 28 / 32 | 87 / 90 / 85 |
| | Now | 24.4 / 28.3 / 29.1 | 36 / 41 / 53 | 100 / 67 / 62 |
| `--rate 60000` | First release | 24.1 / 28.4 / 31.1 | 29 / 52 / 62 | 53 / 38 / 33 |
| | Now | 24.6 / 25.3 / 25.3 | 54 / 76 / 66 | 55 / 49 / 58 |

CPU per write falls when the machine is busier, so only runs with a similar p50 compare. In those the leader uses 4 to 15% more, and another voter 15 to 35% more.
The cause is not profiled. The higher p99 may be the growth of the first window, which these short runs include.

On an 8-core machine with no other load, before the rule for small writes, `"--relays 0" --rate 0 --puts-only --duration 2s` found 64,000 and 112,000 writes/s for
the first release, and 84,000 and 128,000 for the new code. At 200,000 offered they served 116,000, 143,000 and 161,000, against 127,000, 155,000 and 144,000.

## Not measured

Overload that is limited by CPU, with deadlines.
