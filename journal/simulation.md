# Whole-cluster simulation
Area: testing

A `random-faults` run with real processes takes about a minute of a whole machine, and one seed of it caught three of ten planted
defects ([promise-check.md](promise-check.md)). Rare orderings need thousands of schedules, so the cluster had to run in fake time.
[Package `simulation`](../internal/testkit/simulation/doc.go) describes the result.

## Decisions

| Problem | Choice | Not chosen |
|---|---|---|
| `synctest` stops time while a goroutine waits for a `sync.Mutex`. The log and the store hold mutexes across syncs, so a slow simulated sync can hang the run. | Those locks are a channel-based type. Its shared mode keeps the fast path of `sync.RWMutex`. | Instant syncs while such a lock is held, as the consensus tests do: no crash could then fall inside a slow snapshot install. A patched runtime: plain `go test` could not run it. |
| Goroutines cannot be killed. | A kill closes the process's sockets and fails its later file operations. Its goroutines shut down with no effect, while the next process runs. | A graceful stop, which syncs and hands over. |
| A kill keeps unsynced data, which a later power loss must still drop. | One `faultfs` for each boot, and the stalls in a wrapper for each process. | Stalls in `faultfs`, where the sync of a killed process would complete under its successor. |
| A panic or a hang ends the whole test binary. | One operating-system process for each seed. | Parallel subtests. |
| Faults overlap. | Each has its own goroutine and random source. Blocked links, stalls and kills are counted, so one fault's end does not heal another. | One list of inject and heal steps, in which a sequence that waits for an election is awkward. |
| Exact replay | None. A failure keeps its schedule and the nodes' logs instead. | Seeding the Go scheduler, `select` and map order needs a patched runtime. |

The aim of 1 to 2 CPU-seconds for each seed was missed. The first version took 2.5, and the etcd listeners and longer episodes added to
that. The profile of one seed was flat: TLS handshakes 23%, the transport's liveness ticks 10%, the Raft loop 7%. The runs turn off the
post-quantum key exchange. Anything more would have meant replacing product code.

## Found in unmodified builds

**An intact voter declared its own disk stale, and writes stopped for good** (1 of 2,000 seeds). A voter in term 8 had uncommitted
entries of term 6 through raft index 284. Its catch-up replaced them by committed entries of term 7, and ended at index 281 when the
leader resigned. The comparison with its earlier state accepted a shorter log only if that ended in the current term. With three voters,
of which another had rebooted, recovery then had two disks with data and needed `--force-recovery`. No write was lost. The first fix took an applied entry
of a higher term as proof that the marked entry can never commit.

That left one variant: committed entries of a *lower* term replace the tail, and the catch-up ends before the first entry of the leader that
committed them. The marker now [names the replacing entry too](bug-intact-disk-taken-for-stale.md), which `TestVoterStaysVerifiedAfterInterruptedCopyOfLowerTerm` covers.

**A minority refused after 1.24 s instead of within 1 s** (1 of 1,000 seeds), one second after a short partition had healed. A directed
test took 0.96 to 1.21 s. There were two causes.

| Cause | Change | Directed test afterwards |
|---|---|---|
| A voter counted a peer as reachable until every connection to it had stalled. | It also requires contact within 500 ms. | 0.71 to 0.86 s, but up to 1.31 s if the first partition included the client |
| Each round-trip sample is capped at four times the estimate, but a partition releases many pongs together. Ten took the estimate from 20 ms to over 900 ms, and every stall timeout adds twice that. | Pongs that arrive together count once. | 0.71 to 0.96 s in both cases |

`TestMinorityRefusesInTimeAfterAnEarlierPartition` and `TestRTTCountsAPauseOnceAndFollowsALastingDelay` cover them.

## Planted defects

```sh
experiments/mechanism-removal/run.sh keep-overlay --simulation -run Seeds -failfast -seed-count 300
```

Each row is one run from seed 1 at commit d5e4152. Runs do not repeat exactly, so the numbers show only the order of magnitude: an
earlier version needed seed 69 for `count-old-term-reply`, and seed 2 for `ack-before-sync`. The default 28 seeds caught 16 of the 21.

| Patch | Lowest failing seed | Main failed checks |
|---|---|---|
| `ack-before-sync` | 47 | `durable`, `linearizable` |
| `count-old-term-reply` | 38 | `durable`, `crash` |
| `ack-any-term` | 3 | `durable`, `linearizable` |
| `keep-overlay` | 8 | `durable`, `linearizable` |
| `evaluate-past-drop` | 20 | `not-applied`, `linearizable` |
| `vote-request-before-sync` | 9 | `unsynced-vote` |
| `read-without-quorum` | 2 | `linearizable`, `staleness` |
| `follower-trusts-disk` | 27 | `monotonic-reads` |
| `snapshot-omits-request-ids` | 1 | `at-most-once`, `first-result` |
| `wiped-voter-votes` | 42 | `durable`, `linearizable` |
| `read-before-first-commit` | 1 | `index-order`, `linearizable` |
| `read-reuses-confirmation` | 3 | `index-order`, `linearizable` |
| `staleness-unchecked` | 20 | `staleness` |
| `snapshot-omits-session-outcomes` | 34 | `at-most-once` |
| `snapshot-tail-omits-deletes` | 20 | `state-hash` |
| `watch-skips-compaction` | 3 | `watch` |
| `watch-outlives-grant` | 26 | `grant` |
| `lock-ignores-own-lease` | 3 | `fencing` |
| `lock-skips-queue` | 2 | `fencing` |
| `lease-clock-runs-fast` | 1 | `lease` |
| `lease-restarts-with-leader` | Missed by 300 | None: nothing checks how late a lease ends. The scenario `leases-and-locks` does. |

`vote-request-before-sync` is caught as a broken rule, by reading the winner's marker, and not by a forked log.

## Misses of earlier versions

| Planted defect | Result | Change |
|---|---|---|
| `evaluate-past-drop` | Missed by 120 seeds. The Go client retried the refused write with the same ID, so its effect looked correct. | Bursts of writes are single attempts with no ID. |
| `ack-before-sync` | First caught by seed 60. Each disk kept a random share of its unsynced data, and one complete copy saves the write. | A third of the seeds lose all unsynced data. |
| `lock-ignores-own-lease` | Missed by 120 seeds. The guard fences the false holder's writes, so the history is clean. | A waiter must not get the lock if an earlier token held it after the waiter's lease was revoked. |
| `snapshot-tail-omits-deletes` | First caught by seed 105. A snapshot of one chunk is scanned in no time, so it has no log tail. | Some snapshots over a slow link have two chunks. |
