# Exploring the consensus code
Area: consensus

## Problem

The model in `models/recovery` checks the rules, but not the Go code, the Raft library, timers or snapshots. The scripts run the code, but only
on known cases. The simulation runs whole nodes, at 4 to 9 CPU-seconds a seed, and does not replay exactly. So nothing searched the real state machine at scale.

## Options

Only the last row was built. The reasons against the others are arguments.

| Option | Why, or why not |
|---|---|
| One transition for each message, with copied states | The library keeps a bound method in its state, so a copy needs `unsafe`. The model already needs millions of states at that grain. |
| States that consist only of disks, with a restart between transitions | They are free to copy, but they hide whatever a leader or a candidate remembers. |
| **Coarse steps, and a state that is reached by replaying its trace** | One list of steps serves the search, the random walks, shrinking and regression tests. It costs about 2 ms of CPU time for each replay. |

A search is exhaustive only over its coarse transitions: a fault, a voter change within a set of voters, or a run of one set until it converges.
Its fingerprint omits the timers, and it uses one seed. Delayed messages, crashes between disk operations, snapshots and forced recoveries occur only in the walks.

The oracle for safety is a sufficient condition: one undetected old disk at a time. It restates the quorum rule, so that a wrong core cannot excuse its own stall.
A replay is exact. `TestTraceReplaysExactly` compares a hash of every delivered message, which covers the library's random timeout and its maps.

## Results

`go test ./internal/replication/consensus/core/explorer -v -run Searches/NAME -large`, on 3 cores of a machine with a load average of 30 to 150.
A progress check is a further replay, in which one quorum of a state must commit a write.

| Search | Voters + spares | Runs, faults, changes | States | Progress checks | Time |
|---|---|---|---|---|---|
| `founding` | 3, from permits | 2, 2, 0 | 7,118 | 10,628 | 17 s |
| `two-faults` | 3 | 2, 2, 0 | 34,376 | 42,337 | 57 s |
| `moves` | 3 | 3, 2, 0 | 3,545 | 5,984 | 13 s |
| `partial-copies` | 3 | 2, 3, 0 | 43,860 | 29,226 | 57 s |
| `replacement` | 3 + 1 | 0, 0, 3 | 29,682 | 146,764 | 293 s |
| `even-list` | 4 | 1, 1, 1 | 17,675 | 62,100 | 90 s |
| `hung-disks` | 5 | 0, 2, 0 | 444 | 1,989 | 8 s |

The depth is the sum of the third column. `replacement` and `even-list` with one more run did not finish in the 5 minutes that each was given.

`-run WalksWithin -seed-count 4000` passed in 133 s: 1 to 8 founders, 23 million ticks, 73,272 acknowledged writes, 282,022 reads, 3,843 member lists and 12,506 progress checks.
Of 600 walks with no limit on old disks (`-run WalksBeyond`), 8 ended in a second history and 2 in two leaders of one term. All 10 had exceeded the tolerance, and none panicked.

## Reverted fixes

`experiments/mechanism-removal/run.sh PATCH --explorer -run WalksWithin -seed-count 500` takes 17 to 42 s on 3 cores. No script takes part.

| Patch | Defect of version 1 | Failing walks of 500, and one seed | Search |
|---|---|---|---|
| `half-verified-quorum` | An empty disk after a voter removal | 2; 160, second history | `even-list` misses it, probably by one run |
| `no-loss-record` | A partly repaired disk that reboots | 7; 73, second history | `partial-copies` misses it, probably by one run |
| `no-start-check` | An outdated marker | 5; 234, stale read | `moves`: stale read after 1,182 states, 4 s |
| `defer-to-best-log` | The best log cannot win | 5; 77, stall | `hung-disks`: stall after 444 states, 4 s |
| `no-leaderless-copy` | A voter missed a change | 4; 93, no convergence | `replacement`: stall after 1,519 states, 6 s |

`two-faults` also finds `no-recovery-margin` after 5,828 states, and `wiped-voter-votes` after 534.

Permits and links lie outside the core, so the simulation checks them: `run.sh PATCH --simulation -run 'Seeds$' -fault TEXT`. That flag fixes only the kind of the first fault.
Each seed below passes without its patch.

| Patch | `-fault` | Result |
|---|---|---|
| `reusable-permit` | `empty disks` | Seed 11, counting from 1, founds a second history. |
| `no-voter-links` | `minority misses` | About 60 consecutive seeds passed. Of 48 later ones with three voters, 218 and 247 stall. A default run would rarely find this. |

## Defects in the new code

| Defect | How it was found | Fix |
|---|---|---|
| A voter that was removed and added again stayed verified by the start of its old Raft ID, and copied without end. | A walk, once walks could add a removed key | A copied voter change can end the copy. |
| The same voter exited as removed, if its copy paused between the removal and the addition. | Reading | A report with a newer list shows that the key is listed again. |
| A voter whose marker was rolled back with its disk rejected the leader's appends without end. That fault is beyond the tolerance. | A mistake in the first walks, which injected it | A heartbeat's commit index above the last entry starts a copy. |

None of them lost a write.

With real processes, a power loss during an upgrade lost nothing. Seven voters resumed with 2 or 5 of them upgraded. Three voters waited, with 1 or 2 upgraded,
until the rest were. Meanwhile a voter of version 1 advised a restore, which [recovery.md](../docs/recovery.md) now mentions.

## Wrong guesses

- **Independent random steps seemed enough.** They missed `half-verified-quorum` in 2,000 walks, and found `no-start-check` once. A loss needs two quorums that
  share exactly the damaged voter. A walk now draws such pairs, and finds both within 500.
- **That change then hid `defer-to-best-log`** for 3,000 walks, because it displaced the liveness checks. Walks now also stop every voter, and keep one partial fault.
- **A voter that returns to an earlier machine seemed able to serve old local reads**, and the simulation exempted it. But a restarted voter is readable only after
  a read that a quorum confirms. The exemption is gone, and the explorer checks every tick. A follower or leaf needs no quorum, so for them it remains a stated limit.
- **A snapshot at every copy step** looked like a stall at cluster version 1, where a boot entry inside a snapshot is invisible. The feed sends entries to a voter that is nearly current, so the walks now do too.
