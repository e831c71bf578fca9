# No single stalled machine in the p99
Area: writes

## The problem

On separate machines the write's tail [followed the CPU time that a host withheld](time-budget.md) from one voter. A quorum of four among seven should hide that.
`experiments/paused-voter/measure.py` reproduces it on one machine: 30,000 writes/s from three sites, while a voter is stopped for 5 to 50 ms at random, half of the time.

```sh
go build -o peerlog ./cmd/peerlog
experiments/paused-voter/measure.py ./peerlog none none A2 B1 C1 B1:10+B2:10 A1 --seconds 3
```

Three parts depended on one particular voter: a client's source of commit reports and reads, the leader, and a forwarder.

## The floor

With voters placed 3/2/2 and the leader in A, each site has five voters within its round trip and needs four. So no single follower changes the floor. Two can:

| Stalled followers | From A, ms | From B | From C |
|---|---|---|---|
| Any one, or one in B and one in C | 20 | 20 | 30 |
| Both in A | 30 | 47.5 | 47.5 |
| One in A and one in B | 30 | 47.5 | 30 |
| One in A and one in C | 20 | 20 | 47.5 |
| Both in B | 30 | 50 | 30 |
| Both in C | 20 | 20 | 50 |

Where two of a site's five stall together for over 1% of the time, these are its p99, whatever the protocol. B pays 50 instead of 47.5, because four more
messages for each entry would save only that much. A stalled leader or client has no floor, since every write must pass both.

## Results

Three alternating runs on a quiet 32-core machine, with the data in memory. The cells are the p99 in ms from the site in the second column. A1 is the leader, and its
row starts 5 s after the pauses. "Before" has only the [stages](write-stages.md).

| Paused | Site | Writes before | After | Reads before | After |
|---|---|---|---|---|---|
| None | A | 35.8, 27.7, 26.4 | 28.6, 29.0, 27.6 | 31, 27, 26 | 27, 28, 27 |
| None | B | 37.4, 27.8, 26.7 | 27.7, 27.2, 26.5 | 30, 26, 26 | 26, 27, 26 |
| None | C | 47.6, 38.3, 36.4 | 38.3, 37.5, 37.1 | 40, 36, 36 | 36, 37, 37 |
| A2 | A | 33.8, 26.0, 25.9 | 26.5, 26.1, 26.5 | 31, 26, 26 | 26, 26, 26 |
| B1 | B | 32.8, **45.6, 45.6** | 26.3, 26.4, 30.2 | 32, **88, 95** | 27, 27, 31 |
| C1 | C | 39.9, **55.4**, 37.0 | 36.9, 37.5, 36.3 | 39, **110**, 37 | 37, 38, 37 |
| B1 and B2, each for 10% of the time | B | **45.1, 44.4, 44.8** | 28.5, 26.3, 26.1 | **65, 65, 66** | **58, 61, 61** |
| A1 | A | **117, 134, 112** | 27.7, 26.4, 26.8 | **93, 89, 96** | 27, 26, 27 |
| A1 | B | **105, 116, 96** | 26.7, 26.0, 26.3 | 33, 29, 53 | 27, 26, 27 |
| A1 | C | **119, 128, 102** | 38.1, 36.7, 36.3 | 41, 39, 52 | 38, 37, 37 |

A client chose one of its site's two voters at random, so the old build suffered in half of the runs. The rows of B and C show the client's changes alone, and those of A1
the handover. The control's p50 in B fell from 24.4, 23.8 and 23.7 ms to 23.3, 23.6 and 23.4. No run had an error, and only the paused leader handed over.
An earlier series is left out: its host withheld so much CPU that the control's p99 was 28 to 448 ms.

## The client

| Option | Result |
|---|---|
| Ask one voter, and change it when it is late | It hides one paused voter in most writes: the p99 from C was 56 ms against 46 in one run of `paused-voter`. It cannot hide two that stall in turn. |
| **Ask two voters, and take the first report** | The table above |
| **Ask ahead** | A busy client asks for up to 128 entries at once, so two voters cost as many messages as one did, and no request is on the write's path. The protocol is unchanged, so voters of version 2 do it too. |
| **Report the commit, not its application** | It saves a wake-up, and a busy store delays no report. R13 always allowed it, and the explorer now acknowledges a write as soon as any voter reports its commit. |
| Repeat a read after a timeout | Not built. A read takes a round trip, so the copy would end after two. |
| **Send reads to the voter whose reports are late least** | It costs no message, and hides one paused voter. With two, the reads stayed at 60 ms. |
| **Send a read of one key to both while the better one is late too** | With both voters of B paused for 10% of the time, the reads' p99 fell from 69, 68 and 69 ms to 47, 44 and 35. The copies end 0.7 s after the last late report, so the first pause after a quiet period still shows. |

## The leader

The [old rule](slow-leader.md) compared mean latencies, and needed two thirds of the CPU to be missing. Pauses for half of the time added 10 to 25 ms to the p50, and about 90 ms to the p99.

- **The paused ratio** is the time by which ticks are over 5 ms late, less the process's own work. It is about the share of the writes that would wait for over 10 ms.
  A leader with 5% hands over after 2.5 to 2.9 s. One with 2% needs a voter that has been quieter for 30 s.
- **Steal** was added after a run in which the leader's process was on time, and the requests waited in its machine's tunnel. I divide it by the machine's demand for CPU, because an
  idle processor has no steal. On that scale the leader's 10% was no worse than the others' 5%: 17% against 15%. But steal comes in periods of tens of seconds, on each machine by itself.
- **The round trips of all of the leader's links** were the other candidate. They are high under any leader whose uplink is full, so the rule would move the leadership with no fault.

What failed in the tests:

- **A starved voter reports rarely**, because it drops ticks. When all were starved, the leader compared itself with reports from before the fault. Their age now goes by the clock.
- **A mean lags.** When a fault began on all voters at once, the leader's low estimate passed three times the others' means. They now report the greater of the mean and the recent median.
- **The successor took the predecessor's last report for its ratio**, which was too low, and a fault that followed the leadership moved it twice. The handover now carries the figure.

### The first rule for steal did harm

In a run on 106 machines, the leader had had 60% for a minute, and handed over to a voter with 14%. Ten seconds later the two had exchanged their figures, and the successor led for
150 s with a p99 of 230 to 270 ms. The next phase, under the first leader, had 50 to 67. A successor that is as slow as its predecessor took the load for the cause, and stayed for ever.
I had replayed the rule on recorded counters, but left that part out of the replay.

`replay_steal.py` now has it. It takes each three of the seven voters' machines in four runs as the leader's site, with each as the first leader: 420 cases.
The regret is the longest time with 30% steal on the leader, beside a voter with a third of that.

| The successor stays | Time with 30% steal on the leader | Handovers an hour | Regret | Cases worse than no handover; the worst |
|---|---|---|---|---|
| No handover at all | 39% | 0 | 215 s | |
| For ever | 24% | 30 | 135 s | 52; by 388 s |
| Not at all | 18% | 35 | 1 s | 18; by 19 s |
| **For 15 s, doubled for each handover in a row** | 19% | 34 | 11 s | 21; by 31 s |
| The same, for a voter with half the steal | 18% | 44 | 28 s | 14; by 26 s |
| The same, for a voter that has been good for 30 s | 22% | 18 | 28 s | 45; by 47 s |

With no hold, a host that throttles whichever voter leads would move the leadership every 3 s. The replay assumes that steal does not depend on who leads, and its cases share 28 recordings.
That run also showed three handovers on an idle cluster, one of them for packet loss. Steal now counts only under load, and a sample with severe steal then shows no loss.
A handover for steal no longer demotes the voter, and neither placement nor mild pauses choose a voter with severe steal.

In a fault scenario on one machine with steal, the leader also handed over to a voter that had just restarted, whose empty samples read as no steal. A voter now reports its shares only once it has 4.8 s of samples.

The handover for steal was then put behind a setting, until the run below. Steal still decides who forwards, and who is not chosen.

A leader with 40% of pauses among quiet voters used to count as noise, and a test required it to stay. It now requires one handover.

### The corrected rule on separate machines

The question: does the corrected handover for steal lower the p99, and does it leave a good leader alone? On one machine all voters share the same steal, so only separate
machines can answer. Ten suffice: seven voters and three generators, at 30,000 writes/s, with the setting off and on alternately, once for each first leader in site A.
The commit is a182fab, with 500,000 keys and 50 s for each run. I had allowed too little time for `verify`, so the sixth run, which would have been the best comparison, is missing.

| Setting | The first leader's steal | The best neighbor's | Handovers | p99 from A / B / C, ms |
|---|---|---|---|---|
| Off | 3% | 16% | 0 | 34 / 45 / 46 |
| On | 20%, and about 50% for 8 s | 10% | 1 | 125 / 99 / 122 |
| Off | 4% | 14% | 0 | 42 / 44 / 40 |
| On | 4% | 24% | 0 | 39 / 54 / 48 |
| Off | 38% | 4% | 0 | 96 / 77 / 91 |

The steal differed between the runs, so their p99s do not compare the settings. The seconds within a run say more. With the setting on, the eight seconds before the handover had
a p99 from A of 46 to 250 ms. Both neighbors had over 20% steal when they began. The median second after it had 36 ms. With the setting off, a leader with 38% steal stayed
beside a neighbor with 4%, and the median second had 56 ms. No good leader handed over. **The handover is now always on, and the setting is gone.** That rests on one handover and on the replay.

## Forwarders and announcements

In the third run at full size, one neighbor of the leader had 54% steal, and the p99 in B and C was the floor for two stalled voters in A. That voter's link was congested, so its site got a forwarder.
Its neighbor's link to it then seemed congested too, which is the sign of a slow forwarder, and so the noisy voter could get that role. The logs do not show whether it did, but
`TestVoterWithStealDoesNotForwardForItsNeighbor` does on the old code. A voter with pauses or steal now forwards for no quieter one.

C paid 60 ms in that case, through the leader. While a neighbor of the leader is noisy, B now announces to C, for the floor of 47.5. Neither change was timed.

## Fewer packets and wake-ups

The target was 55 µs of the leader's CPU for a write, and a p50 of 2.5 ms above the floor. **Neither is met.** A profile of the leader is flat, with about 20 packets sent for each batch.
These are three alternating runs at 30,000 writes/s on a 32-core machine whose host took some CPU. They have two relays, zstd and compressed requests; with none of those the leader uses 70 µs.

| Build | Leader, µs | Its read calls for a write | p50 from A, ms | p99 from A, ms |
|---|---|---|---|---|
| Each acknowledgement also takes a relay | 100, 97, 96 | 0.92, 0.90, 0.91 | 24.6, 24.5, 24.5 | 33, 29, 29 |
| **One in each tick does** | 93, 90, 89 | 0.77, 0.79, 0.61 | 24.4, 24.2, 25.6 | 29, 27, 34 |
| And `GOMAXPROCS` follows the load | 78, 75, 75 | 0.84, 0.76, 0.73 | 23.8, 24.3, 24.5 | 27, 29, 29 |

- Earlier measurements had no relay, which hid that each acknowledgement was sent twice. A failed direct path now delays a commit by up to 10 ms until it is noticed.
- The last row is `experiments/paused-voter/processor-limit.patch`. It saves 16%, and is not in the product: a burst or a heavy request would find four processors for up to 50 ms,
  several limits are sized by `GOMAXPROCS`, and neither was tested.
- The rest follows the number of batches and read rounds. [Half as many batches](batching.md) cost 0.7 ms at p50, so the two targets oppose each other.

## Limits

- The corrected rule for steal has run only on recorded and simulated counters. No run on separate machines had a handover for pauses.
- A client that only reads has no reports to compare, and keeps a paused voter. So does one with a configured node.
- A client in the leader's site takes its reports from the leader alone.
- `paused-voter` checks the p90 within 10 ms and the p99 within 50, because a host's stall counts only from 25 ms. It missed the p90 once, at a load average of 250, and was within 1 ms of the control in three runs on a quiet machine.
