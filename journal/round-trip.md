# One wide-area round trip
Area: consensus

## Problem

With voters placed 3/2/2 and round trips of 20 (A-B), 30 (A-C) and 45 ms (B-C), a client in B paid one round trip to the leader in A and one for the
leader's quorum. On separate machines the first release had a p50 of 25 / 44 / 56 ms from A / B / C, and etcd had 26 / 45 / 60. But the entry is
on a majority of disks when it reaches B. Only the knowledge of that took the long way, so the floor is 20 / 20 / 30.

## Options

| Option | Result |
|---|---|
| A leader in each site, for its own keys | Not built. Transactions, the log index and watches need one order. |
| CURP: the client writes to all voters, and commuting writes finish at once | Not built. Its fast path needs 6 of 7 voters, which computes to 20 / 40 / 45, and conflicts on hot keys lose it. |
| Leader leases for reads | Not built. They depend on clocks, and help only the leader's site. |
| **Majority reads, commit learning and early outcomes** | Chosen. [consensus.md](../docs/consensus.md#one-round-trip) has the rules. |

## What each part gains

These are medians of five requests to an otherwise idle cluster, from A / B / C, in milliseconds of simulated time. A simulated link adds up to a fifth to
its delay, a local hop takes 1 ms, and so does a sync. The last row is `go test ./internal/testkit/simulation -run TestEverySite -v`. The others remove parts:
`experiments/mechanism-removal/run.sh read-asks-leader,no-commit-learning,no-early-outcomes --simulation -run TestEverySite -v`.

| Parts | Put, Go client | Put, etcd API | Read, Go client | Read, etcd API |
|---|---|---|---|---|
| None | 24.0 / 43.9 / 54.8 | 22.9 / 44.7 / 54.7 | 23.1 / 45.2 / 57.7 | 22.0 / 44.0 / 53.9 |
| Majority reads | 23.8 / 43.9 / 55.0 | 23.1 / 45.1 / 54.7 | 23.1 / **23.6 / 35.1** | 22.0 / **22.6 / 34.0** |
| Learning (unsafe) | 23.7 / 44.0 / 54.8 | 23.0 / 45.2 / 54.7 | 23.1 / 45.0 / 55.1 | 22.0 / 44.0 / 53.9 |
| Early outcomes | 24.2 / 44.0 / 55.2 | 23.1 / 45.1 / 55.0 | 23.1 / 45.0 / 57.7 | 22.0 / 44.0 / 53.9 |
| Majority reads and learning | 23.7 / 43.7 / 54.9 | 23.0 / 45.3 / 54.9 | 23.1 / 23.6 / 35.1 | 22.0 / 22.6 / 34.0 |
| Learning and early outcomes (unsafe) | 24.0 / **24.2 / 33.8** | 22.9 / **23.2 / 34.8** | 23.1 / 45.0 / 57.7 | 22.0 / 44.0 / 53.9 |
| **All** | 23.8 / 24.3 / 34.7 | 23.1 / 23.0 / 34.6 | 23.1 / 23.6 / 35.1 | 22.0 / 22.6 / 34.0 |

Majority reads gain alone only because this cluster is idle. Under writes a read waits for the commit of the reported entries. In a prototype with
300 writes/s, reads from B and C took 45 and 52 ms without learning, and 25 and 34 with it.

With all parts, a failed compare takes 24.0 / 24.3 / 34.7 ms and a free lock 23.9 / 24.3 / 34.9. With the leader's disk hung, a put from A takes 24.4 ms.
`TestLatencyFollowsGeometryWithVotersDown` finds every site that has a voter at its computed floor, in all nine cases of one or two voters down.

## On separate machines

One run of `peerlog bench host` on 33 virtual machines, with 30,000 JSON-like writes/s for 150 s and the reference churn, had no error, election or violation.

| Milliseconds from A / B / C | p50 | p99 |
|---|---|---|
| Writes | 31.2 / 31.0 / 38.4 | 49.7 / 52.5 / 55.6 |
| Reads | 30.3 / 29.7 / 38.0 | 47.3 / 52.6 / 56.7 |
| A bare UDP echo | 21.2 / 22.0 / 30.7 | 32.0 / 26.4 / 33.8 |

The second round trip is gone: in three earlier runs the first release had a write p50 of 28-31 / 47-49 / 55-58. But every site is 8 to 10 ms above the echo, against a
target of 4. Site A had that excess in the first release too. CUBIC instead of BBR changed nothing. These machines are slow to wake a process: at only 3,000 writes/s
the leader used 1.8 cores, and B was still 9 ms above the echo. A read waits for the commit of the entries that are in flight, so it shares most of it.

## Choices within the design

| Question | Options | Choice |
|---|---|---|
| Who gets announcements | All pairs take 36 messages an entry. The prototype chose by site labels, 16 messages, and lost the gain in three cases of voters down (74 ms instead of 52 in the worst) and without labels. | Voters exchange round trips, and send only on paths within 2 ms of the fastest quorum. That is 16 messages, and none within one site. |
| Whom a read asks | All six others, or the nearest majority | The nearest, with ties: four voters. After a read has taken 70 ms, all of them for 3 s. |
| Which paths they take | Every control message between voters went both directly and through a relay. That made 32 writes and 16 relayed copies of the 16 announcements. | Announcements and reads take the better path only. The gain in latency is not measured. |
| When a read ends | At the apply, as in the prototype, or at the commit | At the commit, unless a voter change or a start is unapplied. The wait for the store stays with the caller, under its own timeout. |
| The rise of the cluster version | The leader refuses the old kind of read, or the reader checks | Both. The leader alone is not enough: with a slow store it still runs version 1 while others learn commits. |
| The leader's final result | A second full response, as in the prototype, or a confirmation | One frame for each batch and client, which holds only a term and an index. |
| How a client hears from its voter | A subscription to every commit, or a request for each entry | A request. It costs one local round trip, which overlaps that voter's sync, and an idle client gets nothing. |
| A grant that a follower lists before the leader | Authorize by the proposed list, or refuse with a retryable error | The error. A queued write could otherwise outlive the list that admitted it. |
| Where the leader runs | By its round trip to a quorum, which is equal in A and B, or by the clients' latency | The mean latency for a client beside each voter: 22.9 ms under A and 27.1 under B. So the least gain fell from 20% to 10%. Only an operator's handover pins a term now. |

`go test ./internal/network/rpc -bench PipelinedPuts -benchtime 500000x` gives the cost at both ends of the request stream, with a confirmation for every write,
which is the worst case. Three alternating runs on a busy machine took 8.5, 8.8 and 7.0 µs of CPU for a write with final results only, and 9.0, 7.9 and 8.6 µs
with early outcomes. Allocations rose from 8 to 10.

## Can the checks fail?

Each patch of `experiments/mechanism-removal` below plants one hazard. `run.sh PATCH --core` runs the scripts, `--rpc` the client's tests, and `--explorer` the explorer
at its default size. "Skew" is `TestReadsAcrossSitesUnderSkew` of the simulation, which was run for the three patches that name it.

| Patch | Caught by |
|---|---|
| `read-asks-leader`, `read-ignores-positions` | Scripts, the explorer, skew |
| `read-counts-unverified`, `read-without-quorum` | Scripts, the explorer |
| `read-skips-start-check`, `read-ignores-start`, `read-ignores-voter-change`, `read-ignores-version-rise`, `read-reuses-confirmation` | Scripts only |
| `read-compares-index`, `read-reports-last-entry`, `read-needs-no-leader` | Scripts only. These cost availability or a correct health check, not a value. |
| `announce-earlier-term`, `learn-by-index`, `learn-past-voter-change`, `learn-from-any-majority` | Scripts and tests of the core only |
| `confirm-by-index` | The client's tests |
| `outcome-without-commit` | The client's tests, skew |
| `refuse-during-member-change` | `TestGrantHoldsOnceAnyVoterListsIt` of the simulation |

On real processes, `run.sh read-asks-leader --scenario skewed-sites --size small --seed 1` reports 65 violations, stale reads among them. Without the patch it reports none.

## Wrong guesses

- I expected delayed appends and acknowledgements to expose `read-asks-leader` on whole nodes. They did not. A delay applies to a whole link, so the heartbeat responses
  that confirm a read arrive after the acknowledgements, and by then the leader has applied the write. The fault also needs a slow disk at the leader.
- Four of my first tests of the core passed with their hazard planted. In one the reader repeated its read for a start, not for the voter change. In another the voter copied
  the log before it could learn a wrong commit. In a third the pruning of announcements removed the message under test.
- I added a local read before each new watch, so that it starts after the client's own write. Removing it failed no test: the Go client already made that read.
- The recipients of announcements were first chosen only every 0.3 s, so after an election they fitted the previous leader.

## The expected latency for each leader

A write from site X under a leader in L takes the delay from X to L, plus the time until X has heard from a majority that got the entry from L.
With round trips of 20 (A-B), 30 (A-C) and 45 ms (B-C), that gives these times in milliseconds:

| Leader, and voters that are down | From A | From B | From C |
|---|---|---|---|
| A, with any one other voter down or none | 20 | 20 | 30 |
| A, with two voters of A down | 30 | 47.5 | 47.5 |
| B | 20 | 20 | 45 |
| C | 30 | 45 | 30 |
