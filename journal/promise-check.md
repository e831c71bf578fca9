# Checking the checker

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
| A voter refused the final state hash, because log index 35508 was compacted and 35509 was the oldest (`random-faults`, seed 701; 1 of 432 small runs). | From reading, not reproduced. It had neither restarted nor installed a snapshot. With 2 MiB of retention and 1 MiB segments, the release that follows a rotation covers every sealed segment, and so the whole history window. The history checks passed. Not fixed: the check should repeat at a new index, where it now repeats at the same one. |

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
