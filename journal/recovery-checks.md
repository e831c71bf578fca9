# Checking recovery and voter changes
Area: consensus

Version 1 lost acknowledged writes in four ways, although its model, 6,000 simulated seeds and hundreds of runs with real processes
passed. Each check had left out what the defects needed.

| Check | What it never generated |
|---|---|
| The spin model | Voter changes and markers |
| The simulation and `random-faults` | A voter change and a lost disk in one episode; more lost disks than the cluster survives; a move to another machine; a minority that stays away while the rest must recover |

The exclusions had a reason: after such faults a cluster may rightly refuse writes, and the checks could only demand that it resumes.

## The model

`models/recovery` is an explicit-state search in Go, with node symmetry, a liveness oracle and random executions for large bounds.
`checks.txt` lists 108 checks with their expected results. All of them gave those results, with 795 million states in the 50 exhaustive
checks that pass. The quick ones took 250 CPU-seconds (`models/check.sh`), and the others about 70 CPU-minutes (`models/check.sh -run large`).

With the rules of version 1, and only bounds and kinds of fault as input, it finds the known defects:

| Defect | Result | States, approximately |
|---|---|---|
| An empty disk after a voter removal | Lost write | 1,070,000 |
| A founder of a grown cluster with an empty disk | Lost write | 1,100 |
| A partly repaired disk that reboots | Lost write | 270,000 |
| An outdated marker | Lost write | 26,000 |
| The longest log cannot win | Stall | 25 |
| A promoted learner has the longest log | Stall | 152 |
| A voter missed an addition | Stall | 736 |

Removing any rule of [consensus.md](../docs/consensus.md) that the model has fails a check (`without-...`). The largest searches of the final rules:

| Check | Voters + spares | Voter changes | Faults | States |
|---|---|---|---|---|
| `large-founding-grow` | 3 + 2, from permits | 2 | 1 | 85,671,392 |
| `large-replace-long` | 3 + 1 | 2 | 1 | 55,195,377 |
| `large-3-faults` | 3 | 0 | 3 | 54,926,673 |
| `large-4-faults` | 4 | 1 | 2 | 48,160,352 |
| `large-5-faults` | 5 | 0 | 2 | 35,957,854 |
| `final-7` | 7 | 0 | 1 | 5,744,699 |

The model has no time, snapshots, pre-votes or mixed versions, and it takes the comparison with the marker as exact.

### Three rules that had only been argued

Two of them were wrong.

| Problem | First rule | What the model found | Rule now |
|---|---|---|---|
| A founder's permit is deployed again onto an empty disk | A voter that holds *only* its permit counts only with all founders | The first appended or copied entry ends that state. Two such voters of five then lose a write (`without-founding-flag`). | The state is durable until the voter is verified (`final-redelivery`, 884,058 states). |
| A heartbeat's commit index covers a replaced entry of an old disk | The heartbeat names the recipient's start, and any other process drops it unless it voted for that leader | A voter that votes after the election acknowledges entries although no entry has its start. It then returns to its earlier machine, whose start matches (`heartbeat-by-verified-start`). | A heartbeat commits only in a log whose last entry has its term (`final-heartbeats`, 1,537,894 states). |
| A forced recovery | A majority is enough for votes, and for acknowledgements until the first commit | It holds (`large-forced`, 10,811,368 states). Relaxing only the votes stalls (`without-forced-acks`). | Unchanged |

## The simulation

| Problem | Choice | Not chosen |
|---|---|---|
| Beyond the tolerance a refusal is correct, but the run must still read every write back. | A simulated operator forces a recovery or returns the lost disks, after 10 s without a promised quorum. A lost voter has neither voted nor acknowledged, so its earlier disk is no old disk. | Ending the run at the stall, which would never show what the stall did to the data |
| The oracle must know which voters are lost and which are verified. | It follows the injected faults and reads the marker files. | Each voter's status: a voter that wrongly takes itself for lost would excuse its own stall. |
| Safety allows one undetected old disk in a quorum. | One voter of an episode may have such disks. The others get empty disks, or keep a marker that exposes the old one. | Counting old disks in each quorum, which needs the protocol's internal state |
| Liveness was checked only after everything had healed. | One fault of an episode may outlast the others, until a write succeeds without its voters. | |

On the rules of version 1 the new schedule failed 31 of 500 seeds (`go test ./internal/testkit/simulation -run Seeds -seed-count 500`), with no script.
Among them were a fork after a return to an earlier machine, a second founding on empty disks, a stall after a missed replacement, and removed voters that ran on.
That is too rare for a default run of 32 seeds, so each known defect also has a script.

With one rule removed from the present code, by `experiments/mechanism-removal/run.sh PATCH --simulation -run Seeds -seed-count 40 -fault TEXT`:

| Patch | `-fault` | Seeds of 40 that found it |
|---|---|---|
| `no-recovery-margin` | `bare` | 15 |
| `no-start-check` | `bare` | 10 |
| `no-loss-record` | `bare` | 3 |
| `no-leaderless-copy` | `misses` | 4 |

`no-start-check` first passed all 40. The wrong voter did win, but the returned voter would not follow it, so nothing was acknowledged and the
history was correct. The oracle now compares each winner's marker with the commit indexes in the other markers. The first and the last row precede that check.

### Found in the present code

**A new voter exited as removed** (seed 608, 1 of about 470 seeds). It was still a learner when three of four voters came back with empty disks.
They did not know its key, and it took a majority of refusals for its removal. Only a refusal that comes from a newer member list now counts.
`TestLearnerKeepsRunningWhenEmptyVotersRefuseItsKey` covers it. Seeds 2,001 to 2,400 then passed.

## Host stalls

A missed time limit could be excused by a probe that synced a file on the nodes' own disk, with no cap. A regression that saturated the disk would
have excused itself. Now only a timer counts, for at most 500 ms of one sample and three misses of one run. The price is that a host with a slow disk fails.
