# When the leader closes a batch
Area: writes

Each batch costs a Raft entry, a message to every voter and a share of a sync, whatever its size. Waiting fills batches but adds latency.

The leader proposes at once when nothing is in flight or the batch is full (1 MiB). Otherwise it waits until `batchInterval` has passed
since the last proposal, or until everything in flight is applied. So an idle cluster pays nothing, and a cluster with a long round trip
keeps many batches in flight.

## The interval

Commit `fa8c54a` with the constant changed, 7 voters on one idle 32-core machine, three alternating runs:

```sh
scripts/bench-local.sh ./peerlog "--relays 0" --rate 30000 --duration 3s
scripts/bench-local.sh ./peerlog "--relays 0" --rate 120000 --duration 2s --puts-only
```

| Load | Interval | p50, ms | p99, ms | Leader CPU, µs per write | Another voter's |
|---|---|---|---|---|---|
| 30,000/s, mixed | 0 | 2.4 / 2.6 / 2.6 | 5.8 / 7.2 / 6.6 | 105 / 109 / 105 | 30 / 31 / 29 |
| | 1 ms | 2.9 / 3.2 / 3.1 | 5.8 / 11.0 / 6.2 | 90 / 93 / 93 | 27 / 27 / 27 |
| | 4 ms | 3.3 / 4.4 / 3.5 | 6.3 / 10.0 / 15.2 | 87 / 89 / 87 | 26 / 26 / 25 |
| 120,000/s, puts | 0 | 5.1 / 5.5 / 5.1 | 15.5 / 16.3 / 19.6 | 29 / 31 / 31 | 7.4 / 7.9 / 7.8 |
| | 1 ms | 6.0 / 8.8 / 6.3 | 19.2 / 30.1 / 17.5 | 27 / 29 / 28 | 7.0 / 7.4 / 7.1 |
| | 4 ms | 8.3 / 9.3 / 9.0 | 14.0 / 16.7 / 16.2 | 24 / 25 / 25 | 5.7 / 6.2 / 6.1 |

At the normal load, 1 ms saves about 13% of the leader's CPU for 0.5 ms of median latency. 4 ms saves only another 5% and costs at least
0.4 ms more. The p99 ranges mostly overlap, so these short runs do not rank the three by tail latency. The interval stays at 1 ms.

## With round trips

With delay between the sites something is always in flight, so the interval always applies. Commit `33b394b`, three alternating runs,
over a floor of 21.2-21.9 ms:

```sh
scripts/bench-local.sh ./peerlog "--relays 0 --site-rtt 20ms,30ms,45ms" --rate 30000 --duration 5s
```

| Interval | p50, ms | p99, ms | Leader CPU, µs per write | Another voter's |
|---|---|---|---|---|
| 0.25 ms | 23.7 / 23.8 / 23.6 | 27.2 / 29.1 / 28.0 | 83 / 81 / 82 | 27 / 26 / 26 |
| **1 ms** | 24.0 / 24.1 / 24.0 | 27.5 / 27.5 / 27.2 | 68 / 68 / 67 | 22 / 23 / 22 |
| 1 ms, evaluating each write on arrival | 24.0 / 24.3 / 23.9 | 27.1 / 28.1 / 27.0 | 71 / 73 / 68 | 23 / 24 / 23 |
| 2 ms | 24.8 / 24.9 / 24.8 | 28.9 / 28.5 / 28.0 | 58 / 59 / 59 | 17 / 17 / 18 |
| 4 ms | 26.6 / 27.1 / 26.6 | 30.4 / 31.0 / 30.6 | 51 / 54 / 53 | 13 / 14 / 13 |

A shorter interval does not lower p99, and a longer one adds about its own length. So 1 ms stays. While the timer runs, the evaluator no
longer wakes for each arrival, which saves about 4%. An interval that grows with the load lost too; see [write-path.md](write-path.md).

With all seven voters on one 8-core machine, 2 ms together with a `minReadInterval` of 4 ms gained little, in two alternating runs of 3 s. At 3,000 writes/s the
leader used 343 and 332 µs per write instead of 349 and 345, and p50 was 25.4 and 24.9 ms instead of 25.6 and 25.4. At 30,000 it saved 3%. Both intervals stay.

Not measured: hundreds of followers, where each batch costs more.
