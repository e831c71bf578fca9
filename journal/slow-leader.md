# A slow leader
Area: consensus

Replaced later: the threshold for starvation, by [paused-voter](paused-voter.md).

## Problem

Every failure detector was binary. A leader resigned only if it applied nothing for 900 ms, and [placement](leader-placement.md) compared only the
lowest round trips. So a leader with a slow disk, little CPU or a bad link stayed, and every client paid for one machine.

The opposite fault existed too. When all voters stalled, each leader in turn found the others healthy and resigned.

The hard part is the false positive. Virtual machines lose up to 40% of their CPU and stall for 50 to 200 ms, a leader under overload fills
its own uplink and processors, and each needless handover costs the clients a pause.

## Options

| Option | Result |
|---|---|
| Compare the commit latency with its own history | Not built. It cannot tell a slow leader from a slow quorum or a higher load, and says nothing about a successor. |
| The transport's smoothed round trip | Not built. It includes the leader's own queue, so each new leader would look worse than the others. |
| The kernel's count of retransmissions | Not built. It does not exist behind a proxy or in the simulation, and a peer's stall causes spurious ones. |
| Every voter probes every path all the time | Not built. Loss needs about 200 probes a second from each voter. The others now probe only while the leader looks slow to itself. |
| Answer every caller at the commit, without the leader's sync | Not built. The library lets the leader apply only what it has synced, and these callers expect their write in the next local read. |
| **Each voter measures itself, and the leader compares a low estimate of its own slowness with the others' means** | Below |

[Package `core`](../internal/replication/consensus/core/doc.go) has the rule. Each part answers one false positive:

| It would look like a fault | What excludes it |
|---|---|
| One stall of any length | It is one sample, and the worst 2.1 s do not count. |
| The leader's own queue on its uplink | Only the lowest round trip of 3.3 s counts, and the commit window drains the queue every 3 s. |
| A burst in that queue, taken for loss | A late probe counts only if half of its round was timely. |
| The leader's own work | The CPU time that it used is subtracted from a late tick, and the lateness from the syncs and the losses. |
| One voter is faster by chance | Half of the others must be. |
| Every leader would be slow under this load | The successor is told its predecessor's slowness, and assumes it of all others until it has led without being slow. |

## Results

Seven voters placed 3/2/2, in simulated time, with one Go client in each site. The longest put is that from 5 to 8 s after the fault; it is 35 ms
without one. "Before" is one run of the same build with no `core.Config.Clock`, and "after" is 20 runs.

```sh
go test ./internal/testkit/simulation -run SlowLeader -count 20 -v
```

| Fault on the leader | Longest put before, ms | After, ms | Handover after, s |
|---|---|---|---|
| 100 ms of delay | 224 | 35 to 37 | 3.5 to 3.6 |
| 5% loss | 72 | 35 to 37 | 3.1 to 4.0 |
| Syncs of 100 ms | 35 | 36 to 37 | 3.4 to 3.6 |
| A sync of 800 ms every 2.3 s | 36 | 36 to 37 | 3.4 |

Slow syncs did not delay these clients, because of [early outcomes](round-trip.md). They delay clients of version 1, and any client once the unapplied
batches fill the window. The callers of the slow voter's own etcd listener wait for its disk whether it leads or not.

With real processes, `chaos --scenario slow-machines --size medium --dir /dev/shm` (seeds 4 and 6, on 8 cores of a busy machine) handed over after at most 3.7 s
for slow syncs, a tenth of the CPU and delay. The p99 of a client in site A was 29 to 40 ms from the fifth second on. One of four earlier runs on a
shared disk, which stalled for 7% of that run, had a p99 of 185 ms.

With five voters whose disks stall for 1.5 s in turn, the leader changed 15 times in 60 s, and now never. With all disks hung for 15 s it changed once, and
now never (`go test ./internal/replication/consensus/core -run TestLeaderStays`).

The probes cost 400 small messages a second in a cluster of seven, and seven times that during a survey. Their CPU time was not measured.

## Wrong guesses

- **A starved sample in each of 11 periods cannot be noise.** With stalls of 50 to 200 ms for 40% of the time on the leader alone, it was, in 2 of 10 runs
  of a minute. Starvation now also needs two thirds of the time, and 30 such runs had no handover. Nor had 30 with the same stalls on the leader's disk.
  These used the model of `TestNoiseCausesNoHandover` with three voters and other seeds.
- **One statistic serves steady and intermittent syncs.** With the trimmed mean alone, syncs of 100 ms took 4.35 to 4.7 s, and over 5 s in 1 of 20 runs.
  A slowness that is in every sample now counts in full.
- **The successor should be told the slowness that caused the handover.** That figure is always just above the threshold, so an equally slow successor
  would soon have exceeded twice it. It is told the mean instead.
- **The commit window always drains the leader's own queue.** In the last phase of `snapshot-contention`, batches of 256 KB kept a router's queue of 50 ms full,
  and the leader handed over. A path delay now counts only from 80 ms on.
- **Probe responses always bring the others' slowness.** With slow syncs and 150 ms on the direct paths to the leader, as in `skewed-sites`, real processes
  did not hand over in 60 s. A trace showed 295 ms of lasting slowness, and no probe response for the last 5 s of the fault. These take only the direct path,
  heartbeat responses also take a relay, and the transport drops a message that a later one has overtaken. A simulation without relays handed over in 3.5 s.
  The reports of round trips, which take every path, now carry the slowness too. Delivering overtaken probes was not built: the leader would then
  hand over for a delay that its acknowledgements avoid.

## Limits

- A deeper queue that never drains still counts as delay. It causes one handover, after which an equally slow successor stays.
- A process that gets its tenth of the CPU in slices of a few milliseconds has no late ticks. It is found only if its probes wait 40 ms.
- On an overloaded host the rule is slower. With the whole of `slow-machines` on two busy cores, where the control had a p99 of 115 ms, a handover took up to 23 s.
- A direct path that is slower than the one through a relay gives no sample of delay or loss, because its probes are overtaken and dropped.
  Acknowledgements take the relay too, but appends do not, so delay on only the leader's outbound direct paths can go undetected.
- Late ticks cancel evidence of loss, so a noisy machine takes longer to find it. Loss was tested only on the simulated network, not on the kernel's TCP.
- An election after a crash avoids only a voter that has handed over for its slowness. Any other slow winner hands over after 1.2 s.
- A leader whose disk hangs just after every voter has stalled resigns later. In `disk-failure`, which stalls them for 500 ms first, the longest gap was 2.6 s.

## A slow disk that starts a segment

After zstd became the default, the scenario `skewed-sites` failed in most runs. Its leader has syncs of 450 ms and should hand over, but after 1.9 s it resigned as stalled, having applied nothing
for 930 ms. That is two syncs, as a write that starts a segment needs. I infer that the smaller log moved such a write into the fault; I did not trace the rotation itself.
My first guess, the new rules for pauses, was wrong. So was a bisection with `--peerlog`, because the failure followed the `chaos` executable, whatever that flag named.

The timeout for a stall now also allows twice the leader's last write, if that ended within 0.9 s. A disk that hangs after prompt writes is left as quickly as before.
Returning to S2 would only have moved the rotation again. Four of four concurrent runs then handed over, where seven of eight had resigned.

A review found one cost. The allowance holds until the next write of entries, whatever causes the stall. So a disk that hangs after a write of 0.8 s is left after 2.5 s instead of 0.9.
Limiting it to a write in progress would make a leader resign in the tick between a slow write and its apply.
