# Checking version 3 from outside
Area: testing

**Problem.** The authors of feed servers, the outbox, consumer groups, standbys, `peerlog recover` and dead letters had each tested their own feature.
A model that had written none of the product ran them together under faults, with [a checker](../experiments/history/README.md) that uses only the public interfaces.

Each run has seven voters, two relays, four followers, four leaves and, with feed servers, four of those. Every node has its own network namespace and ext4 file system.
The faults overlap, about one a second: SIGKILL, SIGTERM, SIGSTOP, power loss, old, empty, damaged and full disks, partitions, dead connections, packet loss,
address changes, voter changes, narrowed grants and overload.

## Promises and their checks

| Promise | What the record must show |
|---|---|
| P1, P7 | Each acknowledged write is in the log at its reported index, and no two watches see different logs. A healthy majority has no write gap above 10 s. |
| P2, P3 | Each read equals the state at its index. A linearizable one is not below an earlier result, and no node or Go client goes backwards. |
| P4 | No write or linearizable read succeeds in a minority, and no write that was reported as not applied is in the log. |
| P5 | A request ID has one effect and one result through any node. A write with an unknown outcome does not follow a later write of its client. |
| P6 | Each process exits within 10 s of SIGTERM. |
| P8 | No request succeeds, and no later write is delivered, after the loss of a grant. |
| P9 | Watches equal the log or end with an error. No lease ends early, locks follow their queue, and tokens rise. |
| P10 | No `log read` omits an event silently. Each backup, once restored, equals the state at its index. |
| P11, P12 | Only that a burst of 110 MB causes no wrong answer, and that every client recovers. |
| Feed servers | P1 to P5 and the lease rules hold for the writes of leaves while their upstream is paused or killed. The log names the leaf as the writer. |
| Outbox | Each confirmed write applies once and in order, unless a disk fault took it. `Flush` covers it, and it is listed as rejected if and only if its compare failed. |
| Consumers and groups | The effects for each key equal its events, in order. A handler reads its earlier effects, and a member of a group outlasts every fault. |
| Claims | A job has one key after each entry, and ends done once, or dead after exactly its last attempt. Attempt counts, guards and delays match the log. |
| Standbys | One voter changes at a time, five remain, and the configured voters get their seats back. |
| `recover` | No write through the printed index is lost, and a declaration loses none. No watch passes a succession, locks wait for `--lock-ttl`, and old voters exit. |

## What it found

| Finding | Cause and fix |
|---|---|
| `recover` said that only writes after an index were lost, and 11 acknowledged writes below it were lost too. | The newest surviving log ended with the uncommitted tail of a leader that had been cut off. The lost majority had acknowledged other writes at those indexes. The command now prints the last index that a survivor knows to have committed (6f6b17e2). |
| `Outbox.Flush` returned the log index 0, so a read with that `MinIndex` could miss the writes. | The leaf kept the index only in memory, and had restarted. It now saves the index with its progress, and before a rejection or a deletion that ends a write's uploads (602a3089). If a full disk refuses that and the leaf then crashes, the index can still be too low. |
| `ConsumeGroup` ended with `ErrLeaseNotFound`. | The member's new lease had expired before the result of its grant was handled. It now joins again (79b21bc7). |
| An erased leaf that reached only relays never rejoined after two successions. | Its seeds had all joined after the first, and it does not take a relay's word. That is an open [known issue](../README.md#known-issues), and runs with `recover` no longer erase that leaf. A seed voter's signature of the successor's ID, passed on by the relay, would be proof enough. |

`recover` also refused once with "relay-2 sees a leader", because it had asked that relay 2 s after the leader's end. The message now says to run it again.
With dead voters whose addresses drop packets, its survey took 12 to over 29 s.

## Runs

`run.sh` ran once on commit 3e47c3ae, on 12 cores, and took 366 s. Each run with `recover` had 21 s of other faults, and each other run 60 s.

| Seed | Name | Faults; calls | Result |
|---|---|---|---|
| 9700 | `recover` | 34; 28,864 | Pass |
| 9701 | `every-fault` | 98; 103,355 | Pass |
| 9702 | `fleet` | 87; 85,546 | Pass |
| 9703 | `recover-roaming` | 29; 40,059 | Pass |
| 9704 | `dead-voters` | 35; 100,666 | Pass |
| 9705 | `no-feed-servers`, with delays between sites | 75; 47,356 | Pass |

The earlier runs follow. Each had 90 s of faults unless it used `recover`, which adds two successions and a declaration to 30 s of faults. Any violation fails a run.
They shared six cores with builds, at a load average of 60 to 200 on the machine.

| Commit | Seed | Features | Faults; calls | Result |
|---|---|---|---|---|
| 186963a6 | 9402 | None | 146; 156,824 | Pass. It had failed earlier on an overloaded machine, and that record is gone. |
| 186963a6 | 9403 | None | 141; 153,769 | Pass. The same holds for it. |
| 186963a6 | 9501 | None | 108; 162,279 | Pass |
| 186963a6 | 9511 | All but standbys | 113; 111,158 | Pass |
| 186963a6 | 9512 | All | 91; 118,414 | The group's finding. The checker did not know that a change of role empties a node's history window. A relayed follower took 67 s for a snapshot, and a last read failed, while a second cluster shared the cores. |
| 79b21bc7 | 9512 | All | 111; 115,826 | Pass, with the group's fix, the corrected checker and no second cluster |
| 186963a6 | 9513 | All but standbys | 166; 119,674 | The finding of `Flush` |
| 79b21bc7 | 9515 | All | 72; 137,616 | The finding of `Flush` |
| 186963a6 | 9521 | `recover` | 26; 37,139 | Pass |
| 79b21bc7 | 9522 | `recover` | 46; 29,518 | The finding of `Flush` |
| 79b21bc7 with planted defects | 9532 | `recover` | 4; 27,499 | The finding of `recover` |
| 79b21bc7 | 9533 | All, with no faults | 0 | `consumer-stalled`, a race in the checker's last writes. Every event had its effect. |
| 6f6b17e2 | 9516 | All but standbys | 140; 109,930 | Pass |
| 6f6b17e2 | 9523 | `recover` | 29; 57,354 | Pass |
| 2ee03d05 | 9517 | All, with delays between sites | 58; 110,604 | `no-recovery`, with no wrong answer. The checker's own delay line lacked CPU: the median round trip was 335 ms instead of 20 to 45 ms. |
| 9d2acb48 | 9524 | `recover`, with delays between sites | 68 | The erased leaf |
| 9d2acb48 | 9518 | All | 52; 147,892 | Pass |
| 9d2acb48 | 9517 | No feed servers, with delays between sites, 60 s | 52; 62,911 | `slow-recovery`: a new voter took 70 s. The median round trip was 100 ms. |
| 14cb8576 | 9600 to 9605 | `run.sh`, two clusters on six cores | 211 in the four that finished | 9601 and 9603 passed. 9602 and 9605 reached the script's time limit. 9604, with delays, had `slow-recovery`. 9600 showed two errors of the checker: another race in its last writes, and a leaf that [skips a `Compact` with its snapshot](bug-leaf-ignores-compact.md). |
| 17b79e71 | 9604 | No feed servers, with delays between sites, 60 s | 62; 59,769 | `final-read`: a relayed follower lagged. The median round trip was 124 ms. |

### The last run

`run.sh` ran the seeds 9800 to 9805 on c26f170a, with 405 faults, while other tests used the machine's other cores. Five passed. **Seed 9801 failed with one `staleness-understated`.**
A leader had been killed 2.5 s earlier, and a voter was catching up through the feed. It reported a staleness of 0.69 s, and lacked a write that had been acknowledged at least 0.88 s before.
My guess is that its upstream, another voter, vouched for a time at which it lacked that write itself. I did not confirm that, or whether a follower of such a voter can report the same.

## Evidence that the checks can fail

The self-test alters a clean record in 68 ways, of which 30 are for the new features, and each gave its own kind of violation.
Seven one-line defects were also built into the product, several at a time:

| Defect | Violation |
|---|---|
| The outbox answers before it syncs. | `outbox-write-lost`, `outbox-order` |
| The leader takes a feed server for the writer of its leaves' requests. | `wrong-writer`, which also shows that those writes passed a feed server |
| A consumer commits without comparing its cursor or its owner key. | `consumer-effect-twice` |
| A job is not moved after its last attempt. | `job-stalled` |
| A successor grants locks at once. | `succession-early-lock` |
| `Complete` has no guard. | `job-guard-bypassed`, `job-lost`, `job-wrong-result` |
| The leader demotes voters down to three. | Not caught: in that run no three voters stayed down for long enough. Only the self-test has triggered `voter-change-unsafe`. |

## Not covered

- The load is about 700 writes/s on one machine, so these runs say nothing about latency or the peak rate.
- Hung disks, clock jumps, a rollback of memory, damage to the outbox's own files, and the expiry of request IDs.
- Nodes and clients of earlier releases, etcd over TLS, the HTTP API, archives, key rotation, `undo`, and the size and count limits.
- More than two lost disks among the voters at a time, or more than one with standbys or during a voter change.
- `recover` with `--from`, `--add-voters` or `--supersede`, or with groups, claims or standbys in use.
- A leaf that was removed and added again may exit as removed at any later time in that process's life without a violation.
- With standbys, write gaps count only while at most two of the nine possible voters are impaired, because the checker does not track which five may vote.
