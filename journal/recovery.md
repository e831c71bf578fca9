# Recovery from old, empty and damaged disks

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

## Joint recovery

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

## The marker comparison

The obvious rule is "the log's last entry is at least the marker's". That is wrong after a truncation: an old copy can end in a
higher term than the entries that replaced it. The log must contain the marked entry, or have provably moved past it. Two more
cases were found by reasoning, not by a test: a stale voter that acknowledges its sponsor could later pass its old marker, so it first writes a
marker that nothing passes; and a partial catch-up gave an empty disk a term, so that after a restart it counted as data.

## The model

`models/recovery.pml`, run by `models/check.sh`. The first version, with free reboots and unbounded campaigns, did not finish in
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

## Tests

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
