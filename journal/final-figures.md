# The figures of the release
Area: testing

## The stalls of a leader with 15 million keys

The question: what stopped one leader for 25 to 59 ms every 5.15 s in [an earlier run](time-budget.md)? One machine shows two other stalls, and not that one.
The suspects are the garbage collector and the kernel's writeback on a machine of 8 cores. Ten machines with no fleet are enough: each of three leaders runs for 60 s, with an execution trace.

The three leaders, of commit a283bc65, gave a p99 of 38 / 36 / 74, 60 / 44 / 55 and 39 / 32 / 41 ms. The echo with four legs had 31 / 31 / 55, 47 / 37 / 43 and 31 / 29 / 37.
The second phase includes two handovers. At the long gaps, a plain echo to the leader's machine was as late as the writes, so [the cause is outside the node](time-budget.md).

## 30,000 trucks

The question: do the feed servers stay current without their lock convoys, and are all trucks current within 10 s of a fault? One machine holds one server's share,
and cannot show a lost site or the relays. The layout is that of the fourth run, with 45 machines.

The commit is e70cc1b5, with [those changes](feed-server-contention.md) and the same plan. No generator had an error, and there was no election or violation. This is one run, and its median machine had 8% steal
against 17% in the [fourth](time-budget.md#30000-trucks), whose figures are in brackets. So the difference is not the gain of the changes alone.

| Phase | Trucks within 250 ms | Feed servers within 250 ms | Current again: half; 99%; all | Failed writes of trucks | Handshakes for each subscription |
|---|---|---|---|---|---|
| Steady | 28,412 (25,830) | 8 of 9 (5) | | 0 | |
| Site C's feed servers are killed | 22,306 (10,550) | 7 (5) | 0.7 s; 5.6 s; **7.3 s** (1,052 never) | 27 of 120,003 (5,008) | 3.8 (4.0) |
| All redial | 22,581 (17,008) | 7 (3) | 1.8 s; 4.1 s; **5.0 s** (838 never) | 0 (3,975) | 2.1 (2.8) |
| Churn | **29,589** (25,856) | 9 (7) | | 0 | 2.4 (4.1) |

| Phase | Write p99 from A / B / C, ms | The echo with four legs | A feed server's mean cores |
|---|---|---|---|
| Steady | 52 / 46 / 61 | 38 / 33 / 49 | 1.7 (2.4) |
| Site C's feed servers are killed | 61 / 49 / 60 | 46 / 38 / 48 | 1.5 (1.9), with the three dead ones |
| All redial | 66 / 58 / 80 | 42 / 44 / 65 | 2.1 (2.8) |
| Churn | 50 / 50 / 69 | 34 / 36 / 57 | 1.9 (2.5) |

- **All trucks were current within 10 s of both faults.**
- **The write p99 rose by more than the target of 5 ms:** by 9 / 4 / -1 ms in the loss of a site, and by 14 / 13 / 19 ms in the redial. The echo rose by 8 / 5 / -1 and 4 / 11 / 16 ms.
  The wait in a client's send queue was at most 2.6 ms at p99.
- **410 trucks missed 250 ms under churn.** The worst had 423 ms, and the p99 of all samples was 137 ms. A truck has about ten samples, so its p99 is its slowest one.
- **A feed server on a machine with steal still lags.** The late ones had 16 to 50% steal, and a p99 of up to 2.4 s. Every late truck of the steady phase was in site A, whose third server had 50% and lagged by 1 s.
  Six goroutine dumps of one server in the redial show no queue for a lock, but I do not know that any of them fell into its lag.

| Steal in %, of each machine | Steady | Loss of a site | Redial | Churn |
|---|---|---|---|---|
| Voters 1 to 7; the first leads | 3 5 2 2 1 15 20 | 12 4 30 11 3 16 6 | 10 2 44 9 2 9 10 | 6 3 20 8 2 21 25 |
| Generators in A, B and C | 5 2 16 | 5 1 8 | 15 4 30 | 3 1 16 |
| Feed servers 1 to 9 | 2 8 50 3 2 2 0 1 4 | 3 7 38 5 3 19 2 0 9 | 2 4 16 22 13 23 17 9 5 | 2 8 23 3 8 12 2 8 14 |
| Relays | 3 1 11 0 1 20 | 1 12 5 32 4 18 | 8 2 2 11 4 29 | 5 8 3 21 11 7 |
| Trucks in A | 4 16 9 1 49 14 10 | 4 11 4 2 18 34 7 | 4 6 11 2 20 13 8 | 5 7 13 2 26 26 2 |
| Trucks in B | 9 4 26 15 6 25 1 | 7 10 24 24 4 10 9 | 20 3 16 15 3 20 5 | 11 7 14 18 5 44 15 |
| Trucks in C | 5 7 22 7 14 11 | 3 3 18 3 10 8 | 30 3 1 4 8 26 | 11 7 7 6 4 11 |

## The main job against 5ff527e

The questions: what are the write p99 and the fleet's lag of the release, in three runs that alternate with 5ff527e on the same machines, and does a power cut of the leader's site
under that load lose a write? The `fleet` mix needs 42 machines with feed servers, and 33 without.

The runs are in their order, with the seeds 4201 to 4206, and one measuring program. The three commits of this release differ in the archive, the spool of a snapshot and the count of refused reads.
No run had an error or a violation. The generators checked every answer, but the last comparison of all keys was skipped. Plain TCP carried a median of 480 to 646 Mbit/s, and the links were not divided for that.
[The manual](../docs/performance.md#three-sites-under-churn) has the phase under churn.

| Run | Write p99 with the fleet stopped; its echo, ms | The median follower's lag p99; the worst one's | The leader's cores; Mbit/s out |
|---|---|---|---|
| 5ff527e, 1 | 65 / 65 / 59; 44 / 46 / 50 | 141 ms; 11 s | 2.0; 409 |
| c62e0573 | 76 / 61 / 74; 38 / 42 / 53 | 66 ms; 276 ms | 2.4; 280 |
| 5ff527e, 2 | 57 / 50 / 62; 38 / 42 / 49 | 144 ms; 21 s | 2.2; 376 |
| 919857e1 | 43 / 48 / 56; 35 / 39 / 52 | 77 ms; 9 s | Two handovers |
| 5ff527e, 3 | 62 / 81 / 59; 41 / 63 / 54 | 144 ms; 13 s | 2.4; 281 |
| be3c70d0 | 37 / 54 / 46; 31 / 40 / 41 | 63 ms; 164 ms | 2.6; 186 |

| Further phases with the fleet stopped | c62e0573 | 919857e1 | be3c70d0 |
|---|---|---|---|
| Incompressible values for 15 s: p99, ms | 508 / 277 / 283 | 897 / 224 / 222 | 2,097 / 1,352 / 3,932 |
| Gap after each kill of the leader, ms | 346, 245, 305 | 433, 231, 332 | Not reached |
| 120,000 writes/s for 60 s: p99, ms | 334 / 610 / 477 | 272 / 212 / 252 | Not reached |

| Steal under churn in % | Generators | Voters 1 to 7 | Relays | The fleet's machines | Feed servers |
|---|---|---|---|---|---|
| 5ff527e, 1 | 3 0 3 | 4 5 2 25 4 1 13 | 8 17 8 | 1 0 1 12 10 2 3 13 2 16 1 7 8 2 3 3 2 6 4 7 |  |
| c62e0573 | 9 1 1 | 9 5 23 7 1 3 6 | 26 2 2 | 4 0 0 7 0 1 5 0 19 8 5 4 2 2 3 19 1 6 7 1 | 4 10 2 7 11 3 2 4 3 |
| 5ff527e, 2 | 5 11 10 | 3 5 3 6 2 3 6 | 2 4 7 | 3 0 2 2 1 2 11 1 0 4 4 12 0 17 6 7 15 37 8 3 |  |
| 919857e1 | 2 3 6 | 8 21 25 6 3 29 4 | 21 11 5 | 3 0 1 8 4 2 3 11 2 13 3 2 9 5 16 4 1 18 8 24 | 20 2 1 2 5 4 2 35 2 |
| 5ff527e, 3 | 3 16 8 | 4 32 13 6 0 4 4 | 2 5 18 | 10 6 1 8 8 7 6 1 1 1 19 4 1 2 8 5 1 6 1 8 |  |
| be3c70d0 | 7 37 3 | 5 54 2 11 0 3 7 | 2 3 6 | 0 0 1 5 1 1 2 4 1 1 3 2 13 4 4 8 1 14 6 6 | 2 8 22 2 1 25 11 4 3 |

- **I expected a lower write p99, and these runs do not show one.** The medians are 54 / 91 / 60 ms against 57 / 62 / 71, and the worst run is one of this release.
  Its voters in A had more steal in each pair, which is a possible cause and no proof. With the fleet stopped, its medians are 43 / 54 / 56 against 62 / 65 / 59.
- 5ff527e did far better than in its earlier runs, which had 126 / 115 / 121 ms on other machines. A comparison with those would have shown a gain that is not there.
- **All three handovers under churn were for steal,** of 35 to 62%. One had a gap of 218 ms. No run had that rule off, so I do not know whether it helps or costs here.
- The machine of voter 2 had 54% steal in the last run, and that voter lagged throughout. The benchmark waited for it before each phase, and reached its time limit before the last two.
- With incompressible values the leader sent about 700 Mbit/s. That was probably its tunnel's limit, since even the echo was late.
- The erased follower had not finished its snapshot after 80 s in any of the six runs.

## A power cut

On the same machines, be3c70d0 took that load for 90 s. At about 40 s the three voters of site A lost their power and their unsynced writes, and they started again 14 s later with no marker.
One of them, on the machine with steal, was already far behind.

- Site B elected a leader, and the two current voters were verified 7 s after their start. The third needed a snapshot.
- **No generator saw a wrong answer.** They then compared 12.3 of the 15 million keys with the acknowledged writes, and found no difference. Two of the three scans ended early with "compacted".
  The comparison of the replicas did not finish.
- **My setup spoiled the figure for availability.** Only a volume of 8 GiB could lose its unsynced writes, and the sizing rule asks for 11 GB. Cleaning was behind before the cut.
  After it, 512,426 operations failed, the first of each generator as refused for space, and the longest gap was 13.9 s. The full disks probably also shortened the history that the scans needed.

## Figures of c62e0573 on one machine

Each series ran on a fresh AMD EPYC virtual machine with 32 cores and one disk, which ran nothing else. Every cluster has seven voters. The commits alternated,
the older one first, and each ran three times. Every measured run is listed, in order, and none was repeated. Three figures with slashes are for the sites A / B / C,
whose floors are 20 / 20 / 30 ms. **Steal** is the share of the machine's CPU time that its host withheld during a run. It was between 0 and 36%, so compare only within a table.

Each commit was built with `go build -o peerlog ./cmd/peerlog`, and used its own load generators. `measure.py` and `measure.sh` are those of c62e0573.

### 30,000 writes/s, against the baseline

```sh
experiments/writepath/measure.py ./peerlog --rates 30000 --warm-up 0 --seconds 15
```

| Commit | Run | p50, ms | p99, ms | Leader's µs for a write | Its bytes, received + sent | Steal |
|---|---|---|---|---|---|---|
| 04872b86 | 1 | 31.6 / 52.5 / 62.6 | 158.0 / 181.6 / 185.1 | 159 | 1,068 + 1,965 | 10% |
| | 2 | 27.3 / 48.0 / 58.0 | 60.3 / 81.6 / 93.4 | 146 | 1,078 + 1,991 | 7% |
| | 3 | 28.1 / 48.6 / 58.7 | 51.2 / 72.5 / 82.0 | 148 | 1,075 + 1,992 | 9% |
| c62e0573 | 1 | 25.9 / 26.0 / 36.0 | 37.7 / 37.0 / 49.3 | 82 | 403 + 1,254 | 9% |
| | 2 | 25.5 / 25.6 / 35.6 | 31.1 / 30.6 / 42.2 | 85 | 410 + 1,258 | 4% |
| | 3 | 34.0 / 33.8 / 43.6 | 163.8 / 154.9 / 165.0 | 79 | 370 + 1,214 | 33% |

All runs served the rate with no error, violation or election. The baseline has no warm-up, so neither commit had one.

### 30,000 writes/s, against 5ff527e

```sh
experiments/writepath/measure.py ./peerlog --rates 30000 --seconds 15
experiments/writepath/measure.py ./peerlog --rates 30000 --seconds 15 --bench-flags=--incompressible
```

| Values | Commit | Run | p50, ms | p99, ms | Leader's µs for a write | Its bytes, received + sent | Steal |
|---|---|---|---|---|---|---|---|
| JSON-like | 5ff527e | 1 | 28.6 / 29.9 / 39.9 | 56.4 / 56.3 / 62.2 | 79 | 1,089 + 1,894 | 19% |
| | | 2 | 24.9 / 25.3 / 35.4 | 32.2 / 33.4 / 43.3 | 71 | 1,093 + 1,911 | 6% |
| | | 3 | 24.8 / 25.2 / 35.2 | 29.3 / 29.8 / 40.7 | 72 | 1,095 + 1,913 | 3% |
| | c62e0573 | 1 | 24.1 / 24.0 / 34.1 | 27.0 / 26.7 / 37.6 | 72 | 414 + 1,266 | 0% |
| | | 2 | 24.9 / 24.8 / 34.8 | 30.0 / 29.4 / 39.7 | 78 | 411 + 1,261 | 3% |
| | | 3 | 25.0 / 24.9 / 34.9 | 29.1 / 28.6 / 39.1 | 81 | 411 + 1,263 | 3% |
| Incompressible | 5ff527e | 1 | 27.1 / 28.1 / 38.2 | 39.8 / 45.1 / 51.4 | 74 | 1,092 + 5,596 | 13% |
| | | 2 | 24.5 / 24.8 / 34.8 | 27.8 / 28.4 / 38.3 | 73 | 1,096 + 5,619 | 0% |
| | | 3 | 25.1 / 25.5 / 35.5 | 30.9 / 31.8 / 41.7 | 75 | 1,094 + 5,614 | 3% |
| | c62e0573 | 1 | 27.2 / 27.3 / 37.3 | 35.2 / 35.8 / 45.1 | 74 | 1,089 + 5,595 | 14% |
| | | 2 | 25.1 / 25.1 / 35.1 | 30.0 / 29.8 / 40.0 | 75 | 1,092 + 5,627 | 3% |
| | | 3 | 24.9 / 24.9 / 34.9 | 29.2 / 29.2 / 39.3 | 76 | 1,092 + 5,614 | 1% |

All runs served the rate with no error, violation or election. The latency follows the steal, and with 3% or less the two commits are within about 2 ms for incompressible values and 3 ms for JSON-like ones.
The leader's bytes for a JSON-like write fell by 44%. **Four targets are missed:** a p50 within 2.5 ms of the floor, a p99 within 6 ms of it, 55 µs, and 1,100 bytes.

### The mixed load, held for 60 s

```sh
experiments/writepath/measure.py ./peerlog --sites AABBCC --seconds 60 --rates 150000   # 5ff527e
experiments/writepath/measure.py ./peerlog --sites AABBCC --seconds 60 --rates 200000   # c62e0573
```

| Commit; offered | Run | Served | p50, ms | p99, ms | Errors | Leader's µs | Its mean sync, ms | Steal |
|---|---|---|---|---|---|---|---|---|
| 5ff527e; 150,000/s | 1 | 119,000 | 3,344 / 3,273 / 3,246 | 19,939 / 20,578 / 20,185 | 743,712 | 31 | 2.4 | 15% |
| | 2 | 142,000 | 668 / 648 / 629 | 4,874 / 5,050 / 5,292 | 0 | 27 | 1.7 | 10% |
| | 3 | 140,000 | 1,396 / 1,381 / 1,351 | 7,168 / 7,250 / 6,758 | 0 | 28 | 2.0 | 3% |
| c62e0573; 200,000/s | 1 | 200,000 | 70 / 73 / 96 | 410 / 804 / 1,091 | 0 | 27 | 2.9 | 11% |
| | 2 | 199,000 | 38 / 38 / 48 | 189 / 235 / 303 | 0 | 28 | 1.6 | 6% |
| | 3 | 200,000 | 36 / 35 / 45 | 210 / 252 / 244 | 0 | 29 | 1.3 | 2% |

No run had a violation or an election. c62e0573 keeps up with 200,000 writes/s, and 5ff527e falls behind at 150,000. **No run had a p99 within 100 ms,**
so the target of 250,000 is missed, and this series does not show the highest rate that meets that limit.

### Maximum puts, against Dragonboat and etcd

```sh
go run -C compat/peerbench . -rounds 1 -duration 1500ms -hold 60s -systems SYSTEMS
```

Each round began with `-systems peerlog` on 5ff527e. On c62e0573 the systems were then `dragonboat-snappy,etcd,peerlog` in round 1, `etcd,peerlog,dragonboat-snappy` in round 2,
and `peerlog,dragonboat-snappy,etcd` in round 3. The data were on the disk, with no delay between the voters. The best step is the fastest with a p99 of at most 100 ms,
and its window is the one that is held. No step had an error.

| Puts/s (p99, ms) | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Best step: 5ff527e | 278,876 (44) | 344,562 (20) | 262,594 (81) |
| c62e0573 | 520,169 (46) | 301,660 (82) | 353,635 (79) |
| Dragonboat with Snappy | 214,917 (47) | 196,286 (52) | 223,843 (22) |
| etcd | 31,511 (62) | 33,513 (69) | 32,596 (66) |
| c62e0573 as a multiple of Dragonboat; of etcd | 2.4; 16.5 | 1.5; 9.0 | 1.6; 10.8 |
| Held for 60 s: 5ff527e | 206,714 (128) | 216,915 (76) | 203,453 (161) |
| c62e0573 | 390,861 (85) | 259,533 (120) | 332,991 (96) |
| Dragonboat with Snappy | 124,154 (176) | 135,322 (192) | 155,642 (57) |
| etcd | 25,426 (128) | 24,528 (122) | 24,985 (122) |
| c62e0573 as a multiple of Dragonboat; of etcd | 3.1; 15.4 | 1.9; 10.6 | 2.1; 13.3 |
| Steal during 5ff527e; during the other three together | 0%; 0% | 0%; 13% | 14%; 4% |

By the medians, c62e0573 holds 2.5 times Dragonboat's rate, 13 times etcd's and 1.6 times that of 5ff527e. Its held p99 exceeded 100 ms in one round, Dragonboat's in two and etcd's in all three.
As a step it has 1.6 times Dragonboat's rate and 10.8 times etcd's, so **twice Dragonboat is missed as a step** in two of three rounds.
Steal was not recorded for each system. In round 2, etcd's steps were as fast as in the other rounds, so the steal probably fell on the other two.

The same runs have a step of 1.5 s at 30,000 puts/s:

| p50; p99, ms | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 5ff527e | 3.5; 6.7 | 2.9; 4.7 | 4.1; 9.9 |
| c62e0573 | 3.4; 8.9 | 5.3; 15.7 | 4.8; 15.4 |
| Dragonboat with Snappy | 3.7; 5.6 | 6.1; 11.1 | 3.6; 5.0 |
| etcd | 194; 288 | 28; 145 | 49; 160 |

Here c62e0573 has a higher p99 than 5ff527e and Dragonboat in every round. The cause was not traced.

### The saturated etcd API

```sh
go run -C compat ./cmd/etcdbench -apis grpc -rounds 1 -duration 3s -keys 20000 -workloads put,cas,get,range,renew,stm-get -systems SYSTEMS
```

The systems were `peerlog` on 5ff527e, and on c62e0573 `etcd,peerlog`, reversed in the second run. No request failed.
**Steal was 30 to 36% in every run,** and one system's rate varied up to threefold, so the ratios are rough.

| Thousands of requests/s | etcd | 5ff527e | c62e0573 | c62e0573 over etcd, by medians |
|---|---|---|---|---|
| Put | 12.2, 12.8, 14.7 | 15.1, 25.1, 21.5 | 28.5, 46.6, 46.8 | 3.6 |
| Compare-and-swap | 12.9, 7.0, 12.6 | 23.3, 41.6, 32.4 | 23.6, 43.8, 35.8 | 2.8 |
| Get | 37.8, 26.1, 34.4 | 67.7, 85.6, 66.5 | 38.7, 89.4, 57.2 | 1.7 |
| Range of 100 keys | 4.0, 1.3, 2.7 | 2.1, 2.8, 2.2 | 1.0, 2.0, 2.6 | 0.7 |
| Lease renewal | 76.6, 56.5, 71.9 | 46.5, 43.2, 42.6 | 22.9, 41.4, 34.6 | 0.5 |
| Read-only STM | 17.0, 11.1, 23.0 | 22.5, 20.9, 20.3 | 15.9, 28.3, 13.7 | 0.9 |
| Steal | with c62e0573 | 34, 32, 36% | 34, 31, 30% | |

Only the median for puts meets its target. **A range costs the servers more CPU than before:** 4.8, 3.9, 3.8 ms, against 2.4, 2.5, 2.5 ms on 5ff527e and 1.6, 2.1, 1.7 ms on etcd.
Decoding zstd is the probable cause, but no profile was taken. Lease renewal was also slower than on 5ff527e in every run.

### A million keys

```sh
taskset -c 0-11 experiments/bulk/measure.sh ./peerlog
```

| Seconds, on 12 cores with the data in memory | 5ff527e | c62e0573 | Target |
|---|---|---|---|
| Preload | 25.0, 15.0, 12.2 | 12.8, 13.4, 9.2 | |
| `get --prefix` | 36.0, 33.8, 29.1 | 11.1, 6.3, 5.4 | 5, missed |
| `log read` | 14.9, 14.1, 12.3 | 5.3, 4.2, 3.4 | 4, met in one run |
| `backup` | 10.1, 9.5, 8.5 | 14.5, 13.8, 10.7 | |
| `restore` | 30.5, 25.4, 22.6 | 8.6, 5.1, 4.5 | 6, met in two runs |
| `get --prefix --json` | | 10.0, 7.4, 6.6 | |
| `import` | | 11.3, 8.6, 8.4 | |
| `get --prefix` of keys written in order | | 5.4, 2.5, 2.2 | |
| Steal, as a share of the 12 cores | 10, 0, 0% | 10, 2, 0% | |

**`backup` took 27 to 45% longer than on 5ff527e in each pair.** The cause was not traced. These runs predate bdbe6caf, which writes a spool's blocks in batches.
