# Recovery from old, empty and damaged disks
Area: consensus

Replaced later: the five-of-seven rule, by [unanimous-recovery](unanimous-recovery.md); forced recovery, by [succession](succession.md). Its last section is an earlier joint recovery.

## Problem

Raft assumes that a voter never forgets. One that returns with less than it acknowledged can complete a quorum that lacks a
committed write, or vote twice in a term. In earlier measurements the library also panicked on such a voter's first heartbeat,
and with that clamped, looped through 29,997 rejections, because a leader's match index never falls.

## Rejoining under a leader

| Option | Verdict |
|---|---|
| Give the voter a new Raft ID | Two voter changes after every reboot, and impossible without a leader. |
| Reset its progress on the leader | The library has no call for it; a leader transfer does it, at the cost of an election. |
| Run no Raft on it until it holds an entry logged after its start | Chosen. |

The **boot entry** settles three things at once. It follows every entry that the old process acknowledged, so the leader's stale match
index is true again. A quorum of others holds it, so no candidate with a forgotten vote can still win. And the library
never sees the short log. The voter asks for it only when near the leader, since inside a snapshot it would be invisible.

## One quorum rule

Version 1 had a second election protocol for voters that could not prove their disks, described at the end of this page. Directed tests on whole nodes
found that it lost acknowledged writes in four ways, with default settings, and stalled a healthy majority in three:

| Case | Cause |
|---|---|
| One empty disk after a voter removal | The thresholds came from an outdated, even member list, of which half was enough |
| A founder of a grown cluster returns with an empty disk | The founding list in its configuration stayed valid for ever |
| A partly repaired disk reboots | The knowledge of the loss was only in memory and in the marker |
| A voter moves to another machine and back | Nothing voided the first machine's marker |
| Stall: the best log has a hung disk, or reaches too few voters | Everyone deferred to one coordinator, with no timeout |
| Stall: a voter missed an addition; a learner missed its own promotion | Committed entries were copied only under a leader |

Its model had no voter changes and no markers, and the simulation never combined a voter change with a lost disk.

| Option | Verdict, from `models/recovery` |
|---|---|
| Keep joint recovery, and add a rule for each case | Closes the four losses, and has two more: a start that is recorded only in a vote never reaches the next candidate, and an even list has no margin |
| Admit every unproven voter by a logged change | Tolerates any number of old disks, but a power loss on a majority always needs an operator |
| No marker | As safe, but every process restart counts as a reboot: with three voters, one down and one restart stop writes |
| Trust a disk after a reboot | The best availability, and one rollback loses writes. This is `--force-recovery`. |
| One quorum rule for votes and acknowledgements: a verified majority, or one voter more | Chosen. [consensus.md](../docs/consensus.md) states it. |

The price is in even lists: four voters now stop as three do when one is down and another reboots, and two cannot replace a lost disk.

### What the model did not say

- **Following a leader.** The library's match index never falls, so an unverified voter may take appends only from a leader that holds no older acknowledgement
  of it. "The leader that I voted for" is not enough: a delayed vote request can reach a new process after the old one has acknowledged in that term. So the leader
  names the process whose vote it counted, in each append. That also removed all state about the vote from the follower.
- **Withholding acknowledgements.** Passing a clamped acknowledgement of 0 would move the follower out of probing with its next index at 1. Only an index that
  advances is passed.
- **Reads** count only verified voters, which is stricter than the model. Electors are verified one commit after the election, so the recovery quorum would gain nothing.
- **Forcing** one voter cannot be local to it, because it may not have the best log. Its reports extend the permission to any candidate.
- **A source with a hung disk** would keep a leaderless voter copying, and so not voting, for ever. Such a copy ends after 1.5 s without progress.
- **The first election** needs every vote. With random timeouts alone, a voter other than the first won in 4 of 20 runs of a placement test that relies on it.
  Founders now wait until all are reachable, and take turns.
- **Permits.** The first idea was to treat a founder as founding while its log is empty, and as lost once it copies. Appends fill the log too, so the state is a durable record.

Removing each of 22 conditions from the core, one at a time, fails a script in `core/testdata` for 21. The exception is the term check on a heartbeat's
commit index: the rule for following a leader already covers it. It stays because the model relies on it, and has no rule for following.

### An exact marker

Version 1 could take an intact disk for an old one, when a write replaced the marker's last entry and the process died before updating the marker. With a durable loss
record that mistake would be permanent. No comparison of the two states can avoid it: "last entry 3 of term 3" in the marker and "2 of term 2" on the disk fit both orders.

| Option | Verdict |
|---|---|
| A sync counter on the disk and in the marker | Exact, but needs a new record in the log's format, which version 1 could not read after a rollback |
| Lower the marker to the common prefix before the write | For a snapshot that prefix is unknown, and a lower bound would verify an old disk |
| Add the replacing entry to the marker before the write, and accept either | Chosen. It costs one marker write for each truncation or install, and nothing for an ordinary append. |

### The split

The old event loop was one struct with 97 methods that called the transport, the store, the clock and the global random source, so no seed replayed. The core now calls a
`Host` that never blocks. Returning a list of actions was the other option; it would copy every message and job once more on the write path, for the same determinism.
The steps whose order makes a crash safe went into `core.Storage`, behind a `Disk` interface, so that tests crash between any two of them.

Failover did not change. `go test ./internal/replication/consensus -v -run FailoverTime -trial-count 150` gave a median of 411 ms and a p90 of 473 ms in simulated time,
where version 1 documented 413 and 474.

The cost of a write shows no change, within a wide noise. `scripts/bench-local.sh BINARY "--voters 3 --relays 0" --rate 10000 --duration 6s`, alternately on the commits
before and after the split, on 32 cores with a load average near 100, gave the leader 81, 105 and 165 us of CPU for each write before, and 81, 152 and 121 us after.
The runs differ by how many writes share a batch. The maximum rate was not compared.

## Version 1: joint recovery

The starting design was an exchange of reports, then an ordinary election restricted to the best log. Two counterexamples,
found on paper, changed it. The model loses a write without either fix, but it has no report step, so it reproduces only the second as told here.

1. **Reports are not promises.** A verified participant can report, and then acknowledge more entries from a leader that the
   others cannot reach. So the candidate needs the *vote* of every participant, which checks the log at that moment and closes
   the term. Joint recovery is then just an election with a larger quorum, and the first start needs no code of its own.
2. **"Above every reported term" is not high enough.** An absent candidate may sit several terms above everyone after failed
   campaigns, holding a vote that an old disk has forgotten. It then collects the rest from participants that the new leader has not
   reached, and overwrites what that leader committed. Considered: requiring every participant to acknowledge the first entry, which
   blocks on a voter that is 15 GB behind; and a large jump in term, which only makes it unlikely. Chosen: a voter grants a pre-vote for
   term T only after syncing term T-1. A candidate is then at most one term above a quorum, and recovery goes two above the reports.

Empty disks vote but do not count toward the required number. Counting them would let three voters recover from a power loss
plus one wiped disk unaided, but only by spending the tolerance for the old disk that nobody can see.

### The marker comparison

The obvious rule is "the log's last entry is at least the marker's". That is wrong after a truncation: an old copy can end in a
higher term than the entries that replaced it. The log must contain the marked entry, or have provably moved past it. Two more
cases were found by reasoning, not by a test: a stale voter that acknowledges its sponsor could later pass its old marker, so it first writes a
marker that nothing passes; and a partial catch-up gave an empty disk a term, so that after a restart it counted as data.

### The model

It was a spin model. The first version, with free reboots and unbounded campaigns, did not finish in
150 s for five voters, even with voters sorted to remove symmetry. What made it tractable: a reboot with an intact disk
only removes options, so it needs no step; and a campaign may pick any term, so two campaigns cover many failed ones.

| Configuration | Result | States |
|---|---|---|
| 5 voters, 1 old disk, 2 campaigns, terms to 3 | safe | 922,410 |
| The same, terms to 5 | safe | 3,195,764 |
| 5 voters, 1 old and 1 empty disk, terms to 3 | safe | 12,967,418 |
| 4 voters, 1 old disk, 3 campaigns | safe | 2,464,367 |
| 3 voters, 1 old and 1 empty disk, 3 campaigns | safe | 1,523,044 |
| Unverified voters vote and acknowledge | write lost | 521 |
| Verified by catching up, without a boot entry | write lost | 8,976 |
| A quorum of participants is enough | write lost | 382,855 |
| A quorum of the participants' votes is enough | write lost | 328,822 |
| A pre-vote does not raise the term | write lost | 688,949 |
| Empty disks count as data | write lost | 81,022 |
| 3 voters, 2 old disks (beyond the stated tolerance) | write lost | 103,157 |

Seven voters, and tolerances above one old disk, rest on the quorum intersection argument, not on the model.

### Tests

Clusters run under `testing/synctest` with the real transport, log, store and feed. Removing rules one at a time showed that the
cluster tests missed four of them (unanimity, the boot ID in a vote request, the pre-vote term, and no campaign before a voter
change applies), so those have tests against scripted peers. A goroutine that waits for a `sync.Mutex` stops simulated time, so
the simulated disk adds no delay during a catch-up, when the store holds a mutex across syncs.

`ForceRecovery` is the "quorum of participants" row above: it trades that guarantee for availability, so it is off by default. At first it
counted empty disks too. With three intact and four empty disks, the `lost-quorum` scenario then saw fencing token 3238 after 3257, and watchers
skipped a gap without an error. That case now needs `peerlog restore`, which changes the cluster ID.

One `power-loss` run stayed without a leader for a minute with four voters connected. Two lagging voters most likely followed each other,
and the search for a better source was limited to five attempts: three went to unreachable voters and two to refusals that only
corrected a cost estimate. Voters are now exempt from that limit. The regression test failed 10 of 10 times before.

One run under `-race` died with a SIGSEGV inside the race runtime. Go 1.26 gives all timers of a bubble one race context, so two
goroutines that receive from expired timers in parallel corrupt it. A six-line test crashed in 2 of 5 runs on eight threads and 0 of 5
on one, so race builds of this package use one thread.
