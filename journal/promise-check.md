# Checking the checker
Area: testing

A fault test that passes says little until it has failed for the right reason. The scenarios for reads, locks, watches, retries and
grants were written from the promises and the user docs, by a model that wrote no product code. Defects were then planted one at a time.

```sh
experiments/mechanism-removal/run.sh keep-overlay --scenario leader-changes --size small --duration 1s
```

Each result is one run with seed 1 at `--size small` unless it says otherwise, on 32 shared cores at a load average of 50 to 340.
One run shows that a scenario can catch a defect, not how often it does.

## Defects in replication and recovery

| Patch | Caught by | Failed checks | One seed of `random-faults` |
|---|---|---|---|
| `ack-before-sync` | `single-voter`; `power-loss`, but only as a cluster that did not recover | `monotonic-reads`; `aborted` | missed; with held syncs, caught by one of seeds 1 to 3 |
| `count-old-term-reply` | `leader-changes`, seeds 1 to 3, after two misses | `quorum`, `durable`, `linearizable` | missed |
| `ack-any-term` | `leader-changes` | `durable`, `linearizable`, `index-order` | missed |
| `keep-overlay` | `leader-changes` | `durable`, `linearizable` | missed |
| `evaluate-past-drop` | `leader-changes` | `aborted`: the store refuses the gap in log indexes, and writes stop | missed |
| `vote-request-before-sync` | `leader-changes` | `unsynced-vote` | missed |
| `read-without-quorum` | `stale-reads` | `linearizable`, `index-order`, `staleness` | caught |
| `follower-trusts-disk` | `stale-disk` | `monotonic-reads`, `unverified-read` | caught |
| `snapshot-omits-request-ids` | `retries` | `at-most-once`, `first-result` | caught |
| `wiped-voter-votes` | `stale-disk` | `quorum`, `durable`, `linearizable` | missed |

Random faults caught three of ten in one seed. The others need three or four events in order, within milliseconds, and with a
particular split of the voters. So a long run of passing seeds does not replace the directed scenarios.

After the speed work, all but `ack-any-term` were planted again, with seeds 1 to 3 of the first scenario in each row, on 8 cores.
26 of the 27 runs caught theirs. `evaluate-past-drop` was missed by seed 1, which had caught it in an earlier run, and the other two
seeds saw only that writes stopped. [The simulation](simulation.md) catches it as a wrong answer.

## Defects aimed at the other checks

| Patch | Caught by | Failed checks |
|---|---|---|
| `read-reuses-confirmation`, `read-before-first-commit` | `stale-reads` | `linearizable`, `index-order`, `staleness` |
| `staleness-unchecked` | `stale-reads`, by only two reads | `staleness` |
| `snapshot-omits-session-outcomes` | `retries` | `at-most-once` |
| `snapshot-tail-omits-deletes` | `watches`, after one miss | `atomic`, `state-hash` |
| `watch-skips-compaction` | `watches` | `watch` |
| `lease-clock-runs-fast`, `lease-restarts-with-leader` | `leases-and-locks` | `lease` |
| `lock-ignores-own-lease`, `lock-skips-queue` | `leases-and-locks` | `fencing` |
| `watch-outlives-grant` | `grants` | `grant` |

## Misses, and what changed

- **A reply from an old term** survived a deposed leader that leads again. Delaying the reply in the network was not tried, since the
  transport drops a silent connection. A held fsync delays it for as long as needed. That missed too: a voter sends only its highest
  acknowledgement per batch of syncs, so the new term's replaced the old. Holding the sync of an entry at the end of the overwritten
  tail works, provided that no load moves the new log past it.
- **Deletes in a snapshot's log tail** were missed because the load never deleted a key, and the one workload that did rewrote its keys
  at once. `StartDeletes` now deletes keys for good, and the replicas are compared right after an install.
- **An acknowledgement before the fsync** has a window of about one sync. `random-faults` now holds the syncs before each power cut.
- **A vote request before the fsync** is checked as a rule, not by its harm. A fork also needs a crash that loses the term but keeps the
  marker, and a second win of that term. No scenario builds that.
- **The first wiped-voter patch** made an empty disk verified at start. `stale-disk` failed only because that voter never became ready,
  before it could meet the lagging voters. The kept patch lets it catch up normally, and loses acknowledged writes.
  Its second form, which applied only while the log was empty, was missed in one of two runs, apparently because the voter first copied
  a lagging log and so never voted. It now applies to any voter that started empty, which 5 of 6 runs caught. `stale-disk` then gained a
  round in which the voter starts after the lagging ones have forgotten the leader, and caught it in 8 of 8.
- **Comparing the order of lock replies** would report false violations, since a paused node can answer after the lease has ended.
  The check uses calls that began after a reply, and the log order of guarded writes.

## Found in unmodified builds

| Finding | Cause |
|---|---|
| A leaf whose etcd listener required certificates denied every read and watch (`grants`). | The rule that a leaf may not vouch for another key was also applied to reads that it serves itself. Fixed. |
| A client could not read its offline leaf (`stale-reads`). | The scenario: it cut the client off before its first connection, and the leaf was not a seed. It now covers both documented cases. |
| A new voter's first snapshot took 82 s, and ended only after the load did (`random-faults`, seed 14). | CPU starvation: the pacer takes scheduling delay beyond 24 ms for a queue, and yields below the write rate. That seed passes under the race detector on 8 idle cores, and stalls beside two more such runs. With four `snapshot-resume` runs on 8 cores, snapshots moved 0.2 to 4.5 MB/s, and about 10 MB/s, the link's rate, with `no-pacing`. Not changed: a minimum rate would overload a link that is really slow. |
| A snapshot started again from zero although its sender was back within 3 s (`snapshot-resume`, once, among those overloaded runs). | Probable, as 16 more runs did not repeat it: the receiver kept asking the seven upstreams that had compacted the log, so the sender had a turn only every 3 to 4 s of the 6 s allowed. A simulated test lost the snapshot that way in 1 of 20 runs. Fixed: an upstream that cannot resume is asked once. |
| A follower that was cut off reported a staleness of 0 s (found by reading each use of the wall clock; `clock-jumps` reproduces it). | The feed's clock was the larger of the monotonic and the wall time. After a forward jump was corrected it went back, and the last fresh time lay in the future for the length of the jump. Children would not have left such an upstream. `MaxStaleness` reads use another clock, and were right. Fixed: forward jumps accumulate, and backward ones are ignored. |
| A voter refused the final state hash, because log index 35508 was compacted and 35509 was the oldest (`random-faults`, seed 701; 1 of 432 small runs). | From reading, not reproduced. It had neither restarted nor installed a snapshot. With 2 MiB of retention and 1 MiB segments, the release that follows a rotation covers every sealed segment, and so the whole history window. The history checks passed. The check repeated at the same index, and now takes a new one. |

## Checking half an hour

At 30,000 writes/s, 30 minutes are 65 million operations of about 200 bytes each, before the checker's own maps.

| Option | Verdict |
|---|---|
| Rounds that each stop the load, read all keys back and start again | Not built. Faults between rounds would meet no load, and a write of unknown outcome can cross a boundary. |
| New keys for each period | Not built. Every workload would have to know the period, and no key would outlive a few faults. |
| **Check the history so far, then compact it** | No workload changes. A check of 690,000 operations takes 4.2 s on 8 cores, every 15 s, and keeps 300,000. |

The cut is a log index, not a time, because a local read may lag without bound. It is the lowest index that every node had shown before
the oldest pending call, so no correct answer can fall below it. Each key keeps its last write below the cut and the count of those
before it, so the version count still exposes a lost or repeated write. Writes of unknown outcome that no read has seen are kept for
good. One detection is lost: a write of unknown outcome that only watches saw, once on each side of a cut, shows only in its key's count.

## Clock jumps on one machine

Go reads the clock through the vDSO, not libc, so libfaketime has no effect, and time namespaces do not move the wall clock. A clock
interface in the product would cover only the calls that remember to use it, and not gRPC or TLS. `go build -overlay` with one changed
line of `time.Now` covers all of them and leaves the product alone. It recompiles every package, so it is a separate build.

## Review of changes to fault tests

Each change that followed a failure was reviewed by a model that had not written it.

| Change | Verdict |
|---|---|
| `snapshot-resume` let a power loss or a full disk repeat everything since the last interruption, and never put them first. | Loosened: a receiver that never synced in mid-stream passed those two steps. The 4 MiB limit and the free order are back. The receiver now syncs after each 64th of a snapshot, besides every 10 s, which adds at most 64 syncs. |
| `snapshot-resume` reported the bytes written during the transfer, and required nothing of them. | A fast run could have ended before any compaction. The cut now lasts until twice the retention limit is written and a voter's log is shorter than that. |
| `snapshot-resume` judged the slow link's sync by progress instead of the link rate. | Right idea, but the bound fell from 2.5 MB to two chunks. It now cuts the power above 6.5 MiB, and allows 4 MiB. |
| `corruption` restarted the nodes and flipped a bit inside a value, instead of at a random offset of a running node. | The old test was wrong to expect a read to meet every offset, but the new one dropped warm caches and bytes outside values. Both now run; after the random flip, a restart starts the scrub if no read has found the damage. |
| `stale-reads` connects its client before the cut. | Sound. The docs promise an offline read only to a client that knows the node, and both such cases are checked. |
| `grants` generates its server key earlier. | Sound: no check changed. |
| `retention` allowed a snapshot's sender more disk. | Already reverted, after the sender was fixed. |
| `half-open` drains all connections before it waits. | Sound: the 30 s limit is the same. |

## Runs of the first release

Each seed below ran once, on 8-core virtual machines. No history broke a promise, and one run failed.
Rows marked † ran before the last change to the code, which concerns the choice of a successor in a handover.

| Command | Seeds | Passed | Faults | Checked operations |
|---|---|---|---|---|
| `chaos --scenario random-faults --size small --seed N` (500 writes/s, three runs per machine) | 501 to 716 | 215 of 216 | 6,287 | 13.6 million |
| | 1 to 216 † | all | 6,287 | 13.9 million |
| The same with `--size medium` (5,000 writes/s, one run per machine) | 717 to 796 | all | 2,402 | 29.3 million |
| | 217 to 320 † | all | 3,086 | 38.8 million |
| `--size small` with [clock jumps](../internal/testkit/chaos/doc.go) | 901 to 924 | all | 720 | 1.6 million |
| | 401 to 430 † | all | 900 | 1.9 million |
| `go test ./internal/testkit/simulation -run Seeds -seed-count 6000 -timeout 0` ([simulation](../internal/testkit/simulation/doc.go)) | 1 to 6,000 | all | 52,327 | 5.6 million |

Seed 701 could not compare one voter's final state hash: the voter answered that the log index had left its
[history window](../docs/application.md#read). The scenario's 2 MiB retention makes that possible in any run. The comparison now repeats at a new log index.

### On separate machines

Seven voters in three sites (round trips of 20, 30 and 45 ms) each had a 4-core virtual machine. Two more each ran a relay, a follower
and a leaf. Their traffic crossed userspace tunnels, and the client reached every site with no added delay. Power losses dropped
the disks' unsynced data, and faults overlapped at random.

```sh
chaos --inventory hosts.toml --cluster-dir cluster --write-rate 30000 --duration 33m   # see internal/testkit/chaos/doc.go
```

| | 33 minutes † | 21 minutes |
|---|---|---|
| Violations, crashes | 0, 0 | 0, 0 |
| Writes acknowledged; refused or unknown | 57.1 million; 3.4 million | 37.0 million; 1.8 million |
| Reads and watch events checked | 10.6 million and 105 million | 6.6 million and 67 million |
| Power losses of one machine, the three-voter site, all machines | 14, 6, 9 | 13, 8, 8 |
| Partitions (two-way, one-way or partial) | 37 | 22 |
| Paused machines, slow disks, lossy links | 13, 15, 5 | 9, 3, 4 |
| SIGKILL, SIGSTOP, SIGTERM | 68, 95, 103 | 43, 58, 52 |
| Full, empty, old disks | 53, 41, 27 | 27, 20, 21 |
| Clock jumps of up to 25 hours | 33 | 26 |
| Term changes | 120 | 68 |
| Longest shutdown; longest gap in acknowledgements, outages included | 1.6 s; 14.4 s | 1.9 s; 14.0 s |

## Checking version 2 from outside

Version 2 changed recovery, the log's history, locks, the commit path, the feed and the queue at once. A model that had written none
of it checked the documented promises with its own program, which shares no code with `internal/testkit` and is not kept here.

The program uses the public Go client from all three sites and etcd's gRPC API on every node, against
`peerlog dev --site-rtt 20ms,30ms,45ms --followers 3 --leaves 3`. Every write has a unique value, and one call in five has a timeout
below 80 ms. The oracle is the final log, so no search for a linearization is needed.

| Recorded | Check against the log |
|---|---|
| Puts, appends, compare-and-swaps, first writes of new clients, writes under overload | Acknowledged: once, at the reported index. Not applied: never. Unknown: at most once. A compare held or failed at its index. |
| Reads, linearizable and local | The value is that of the reported index. No linearizable call is below a result that preceded it. No client or node goes backwards. |
| The four kinds of request ID, each sent by two clients at once and again later | One effect, one index, and at most one result that is not a replay |
| Ordered asynchronous appends | The log has them in the order of their calls. |
| Locks with guarded writes | Each write's token is the oldest in the queue at its index. No key remains after "not applied". |
| Leases of 1 s, renewed at intervals of up to 20, 150 or 600 ms | No watcher has the deletion within a TTL of the call of a confirmed renewal. Every lease ends. |
| Claims, completed or revoked | Each job ends either queued or done once. |
| Nine watches through the run, and a replay on each of the 13 replicas | Each equals the log, or ends with an error. |

The faults followed each other, with `peerlog wait` in between: SIGKILL, SIGTERM, SIGSTOP and erased disks on up to three voters and
another node; handovers; a leader that is paused with an uncommitted tail; a kill and a reboot of every node; a voter replaced, or
removed and added again; and in the later runs an old disk after a reboot of all voters, overload, and outages of 1.5 to 12 s.
There were no partitions, since `peerlog dev` has none. The load average of the 32 cores was 40 to 135.

| Run | Fault rounds | Calls | Events in the log | Violations |
|---|---|---|---|---|
| First faults only | 22 | 90,343 | 64,354 | 0 |
| With overload: 5,545 refusals | 16 | 80,297 | 51,389 | 0 |
| With outages of 4 s | 16 | 91,607 | 62,075 | 0 |
| With outages of 12 s | 15 | 106,506 | 74,719 | 0 |
| Started on the first release, 15 nodes upgraded in random order | 5 | 54,021 | 23,118 | 0 |
| The same | 8 | 77,087 | 39,316 | 0 |
| After the fixes below, with every fault | 17 | 124,646 | 86,233 | 0 |
| After the fixes below, with the upgrade | 11 | 91,469 | 53,350 | 0 |

With 50 events removed from the oracle, seven of the checks failed. The only watches that ended with an error were replays on an erased
follower or leaf, which starts at its snapshot. A wrong guess: 100 MB of overwrites in 4 s was meant to force snapshots, but a node that is less than
10 s behind always replays. Only the outages of 12 s tested the backfill under watches.

### Found by directed cases

| Finding | Cause and result |
|---|---|
| After `--force-recovery` from four old disks, two followers and three leaves with the lost writes retried for ever instead of exiting. | The old disks had forgotten term 3, so the new leader used it again, and the upstream compared only terms. Those nodes were stopped by a difference in log indexes, by chance. With equal ones, a test showed them continuing on top of the lost writes. Fixed: the upstream also compares the log index and cluster time of the last batch. |
| The first form of that fix stopped healthy nodes in 3 of 40 simulation seeds. | The batch of a voter's start has no cluster time, and a leaf's entry that ends with one has none either. The comparison now skips those. |
| A voter with the lost writes, returned against the runbook's advice, failed to apply the next entry and kept reopening its storage. | The same repeated term defeats Raft's own check. Not fixed; the docs say so. A forced election could skip a large random number of terms, which was not tried. |
| `peerlog log read PREFIX` printed nothing, and no note, on a node that had dropped every change of that prefix. | The note waited for a batch that a watch with no match never yields. Fixed. |
| Adding a prefix to a leaf drops the events of the prefixes that it keeps, and ends its watches as compacted. | By design, and explicit. It is now a stated limit. |

### Review of the changes to fault tests

| Change | Verdict |
|---|---|
| The simulation's minority check excused a write after the start of any voter removal. | Loosened: one removal never makes a minority a majority. It now counts the voters that remain. |
| `stale-reads` lets a writing client get `ErrBehind` from an offline follower. | It follows the new promise, and a client that does not write must still succeed. The writer's read after the restart had been dropped, and is back. |
| `reference` judges a node whenever its own link is up. | Stricter for an upstream's outage, which excuses nothing now. Looser for a node whose feed takes over 75% of its link: it is named in the report, and fails nothing. |
| The test of pacing through retransmissions no longer requires a low rate without `RecordLoss`. | Its limits are the same, but it no longer tests `RecordLoss`: it passes at 91% of the link with that method emptied. |
| The simulation runs four seeds for each core by default, at most 32. | Looser below seven cores: two cores run 8 seeds, where they ran 28. |
| `backup-restore` passes `--events-from`; `voter-change` forces two removals and waits for the backfill; `snapshot-contention` waits for it. | Sound. Events were not checked before, and without `Force` the backfill's guard would refuse in place of the quorum. |
| Host stalls excuse at most 500 ms and three misses, and disk stalls nothing. `random-faults` and the simulation combine more faults, and the simulation exempts no local read. | Stricter |
| The final comparison repeats at a new index after a compaction. | Sound: it still needs one round in which every replica answers, and a mismatch in any round fails. |
| `skewed-sites` uses a new key for each write. `snapshot-resume` keeps the disk full until `status` shows it. | As strict, each with one more check |
| Three feed tests pin their leaves. A lease test adds the 250 ms of slack. Four consensus scripts drop announcements too, or elect another voter. | Sound: each restores the situation that it tested, and checks the same result. |
