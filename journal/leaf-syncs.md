# Needless syncs on leaves, and the mass redial's benchmark
Area: feed

All figures are from one 32-core VM with a load average of 110 to 190, on six or eight cores that had priority. The disk was shared with other jobs.

## Why `reference` became slower

After [the standby](feed-standby.md), `chaos --scenario reference --size medium` failed on six cores. `perf record` showed that the leaves' time in
`Log.Sync` had grown from 134 to 455 samples in 8 s.

A leaf syncs a message, and counts it toward being busy, only if it has changes. But every coalesced entry ends with its [attribution](attribution.md), which is
encoded as a system change. So each leaf of a loaded cluster was busy, kept a standby and synced 40 times a second, even if nobody wrote its keys.
System changes no longer count. Two tests checked exactly this, and passed because their batches had no attribution. With it, both fail on the old code.

Each row is one run on eight cores. Times are in ms, and CPU is the seconds of all leaves and of all voters.

| Build, seed | Write p50 | Seen resume: p50, maximum | Silent resume p50 | Worst leaf's lag p99 | CPU |
|---|---|---|---|---|---|
| Before the standby, 1 | 46 | 433, 523 | 1,531 | 120 | 112, 131 |
| Before the standby, 2 | 58 | 462, 918 | 1,522 | 103 | 118, 131 |
| With the defect, 1 | 105 | 528, 1,199 | 1,829 | 222 | 145, 122 |
| Fixed, 1 | 67 | 511, 831 | 1,659 | 236 | 120, 135 |
| Fixed, 2 | 97 | 508, 959 | 1,767 | 252 | 124, 137 |
| Fixed, 3 | 84 | 553, 1,033 | 1,825 | 224 | 125, 137 |
| Before the standby, 4, with `--leaves 24 --followers 5` | 40 | 395, 686 | 1,504 | 106 | 70, 157 |
| Fixed, 4, with the same fleet | 49 | 434, 783 | 1,646 | 114 | 81, 149 |

The scenario takes about 6.5 cores on average, so eight leave no margin: each of the three full runs of the fixed build missed a limit, two of them only during host stalls.
CI uses this size from 16 cores. The builds also differ in more than the feed. A silent resume is still about 140 ms slower with half the fleet, and I did not find why.

Two guesses were wrong, or at least had no effect in simulated time:

- A dead standby stays selected and pauses the new subscription. In 48 address changes the leaf never had a pull when it subscribed.
- The search waits for the standby's dead connection. Starting the next attempt at once left a silent resume at 1.33 to 1.62 s.

## The mass redial of 1,000 leaves

```sh
go test ./cmd/peerlog -v -run '^$' -bench MassRedialOfLeaves -benchtime 3x
```

The benchmark had three faults of its own. Admission has no limit by address, so the leaves' one address is not among them.

- **It asked the leaves for their status one after another**, on saturated cores. In one run all had subscribed within about 4 s, and it reported 26 s. It now reads their markers.
- **The writer shared a process with 295,000 goroutines.** It now has its own.
- **Each leaf had an etcd listener with 256 workers.** The process stalled for over 2 s, and ran out of its 20,000 descriptors. The leaves now have no such listener, which reduced the stalls but did not end them.

| Seven resets on eight cores, at 100 writes/s | No reset | Reset |
|---|---|---|
| Every leaf is current after | 0.26 to 0.38 s | 5.8 to 11.3 s |
| Write p99 | 15 to 68 ms | 20 to 45 ms |
| Longest gap between acknowledgements | 24 to 109 ms | 28 to 54 ms |
| Handshakes | 0 to 38 | 2,520 to 4,944 |

So a mass redial delays no write and causes no election, but it misses the target of a few seconds here. A leaf dials another voter after each 300 ms without
an answer, so leaves that wait for their shared processors multiply their own handshakes.

A run with debug logs, on six cores, points to the leaves' process. The benchmark's own put and status requests took 12.7 s in it, a dial's timeout of 5 s fired
2.3 s late, and leaves logged a pause of over 2 s 250 times. The separate writer had a p99 of 31 ms meanwhile. A figure for the product needs leaves with their own cores.
