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
- **Comparing the order of lock replies** would report false violations, since a paused node can answer after the lease has ended.
  The check uses calls that began after a reply, and the log order of guarded writes.

## Found in unmodified builds

| Finding | Cause |
|---|---|
| A leaf whose etcd listener required certificates denied every read and watch (`grants`). | The rule that a leaf may not vouch for another key was also applied to reads that it serves itself. Fixed. |
| A client could not read its offline leaf (`stale-reads`). | The scenario: it cut the client off before its first connection, and the leaf was not a seed. It now covers both documented cases. |
| A new voter's first snapshot took 82 s, and ended only after the load did (`random-faults`, seed 14). | Not established. The build had the race detector and the load average was 300. No ordinary build repeated it. |
