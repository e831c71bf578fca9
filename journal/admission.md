# Handshake admission
Area: transport

## Problem

When a site's network returns, every read-only node and client redials at once. A handshake costs the acceptor about 1 ms of CPU. In
earlier measurements, 240 at once on two cores delayed pings by up to 43 ms. That is harmless once, but it grows with the fleet, and a
voter's own redial must not wait behind it, nor behind sockets that stall.

## Options

| Option | Why not |
|---|---|
| Bound concurrent handshakes only | A handshake on an 80 ms link holds its slot for 160 ms and uses 1 ms of CPU. A bound that protects the CPU from near dialers starves far ones. |
| Tell voters apart after TLS | The cost has been paid by then. |
| Tell voters apart by address | Addresses change, and relays and NAT share them. |
| Close the excess silently | Each dialer guesses its backoff, and tries the relays meanwhile, which doubles the work. |
| **Rate and concurrency limits, a plaintext ticket, and retry-after** | Chosen. |

The preamble travels with the ClientHello and its reply with the ServerHello, so admission adds no round trip. The rate is an eighth of
each core. A dialer waits up to 100 ms in line; beyond that it gets a retry time, and each refusal moves that time by one handshake, so
the refused return at the rate that will be admitted. A refusal ends the dialer's whole race, since every route leads to the same process.

A voter's ticket is a hash of the cluster ID and both keys. It keeps out strangers, not a hostile member. A signature could be replayed
just as well, and a challenge would cost a round trip. Sockets that send nothing are bounded at 1,024, and the oldest gives way, so they
cannot lock a voter out. Neither can stalled handshakes, which give way after 1.5 s.

## Results

`TestRedialStormIsPacedAndVotersBypassIt`, in simulated time at a 20 ms round trip: 200 stalled handshakes, 1,100 silent sockets, and
300 clients at once. A voter dials 30 ms into the storm.

| | Voter's first reply | Handshakes finished by then |
|---|---|---|
| As built | 80 ms, as on an idle node | under 150 |
| No reserved capacity | 125 ms | |
| No limits | 80 ms (the simulation charges nothing for CPU) | 302 |

Every client gets in within 4 s, and refusals cost no TLS handshake.

## The dialers can be the overload

Admission protects an acceptor from a storm of a fixed size. It did not stop the storm from growing. When all 240 nodes of
`redial-storm --size large` changed address at once on a busy machine, slow replies made the dialers add attempts, which made the
replies slower. I had tuned each retry for one node on an idle network. The multipliers, and what replaced them:

| Before | After |
|---|---|
| Every route started again each second, beside its older attempts: up to 5 each | Only failed routes start again. A hanging direct attempt gets one companion (voter pairs: one a second). |
| That was also how a circuit reached a target that had just moved | The relay repeats pending notices when the target registers again. |
| Circuits through both relays started together once the relays were connected | The second waits for the first. |
| A slow TLS handshake started a circuit | A completed TCP connect doubles the stagger. |
| A slow relay sent lookups, and after 1 s publications, to four voters, by every route | Only a relay that is down does, and only by direct dials. |
| A parent that moved redialed each child by every route | One direct dial. |
| A dial ran for 5 s after its caller had gone | 1 to 2 s. |
| Dial-backs and upgrades were unbounded | 32 at a time, 2.5 s each. |

I applied them together and have no figure for each alone. Seed 5, one run each, on a shared 32-core machine:

| | Load average at the start | Dials per node | Recovery | Elections |
|---|---|---|---|---|
| Before | 221 | 523 | none in 60 s | over 30, but the test proxy can run out of descriptors at this rate |
| After | 40 | 21 | 7.7 s | 0 |

The loads differ, so the comparison is rough, but the old code collapsed in five runs of five. On the simulated network, which has
no CPU limit and so no feedback, the same event costs 10 to 16 dials per node before and 6 to 7 after. With relays 300 ms away it
recovers more slowly, 3.1 s against 1.5 to 2.3 s.

## 240 processes on one machine

`redial-storm --size large` missed its limits while other jobs used the same 32 cores. One run each:

| Setup | Longest acknowledgement gap | Slowest first write of 240 new clients | A voter reconnects |
|---|---|---|---|
| Equal priority with the other jobs | 600 ms | 3.8 s | 1,366 ms |
| Higher scheduler priority | 141 ms | 1.1 s | 277 ms |
| The same, with `GOMAXPROCS=2` for read-only nodes | 83 ms | 0.8 s | 323 ms |

So the main cause was CPU starvation, not admission. In a profile of the second run's client storm, Go's schedulers and monitor threads took
23% of the machine and TLS handshakes under 3%: each of 240 nodes assumed that it had 32 cores. `devcluster` now divides the cores among
the fleet.

The 240 new clients remained the worst phase: their 1,680 dials start in one instant, in the process that also hosts the proxy.
A new client now dials two seeds at once and spreads the rest over 500 ms, unless it needs one sooner. One run each, at higher priority:

| First dials | Acknowledgement gap in the two client storms | First write, p50 / maximum | A voter reconnects |
|---|---|---|---|
| All at once | 73 and 85 ms | 566 / 830 ms | 275 ms |
| Spread | 42 ms and under 40 ms | 285 / 587 ms | 168 ms |

The cost is up to four more round trips for a lone client whose leader is not among its first two seeds. At equal priority, with other
jobs using about 40% of the machine, the gap still reached 304 ms.

The first client storm of a run was often the worse one, which suggested that growth of the descriptor table stalls the proxy, so it now
grows the table at start. That did not help in two runs on a busy machine. With it, two runs on an idle machine at normal priority had
gaps of at most 43 and 49 ms; there was no idle run without it, so its own effect is not established.
