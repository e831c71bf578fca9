# The leader replaces dead voters
Area: consensus

## The problem

After the loss of site A the cluster ran on four of seven voters, and one more failure or reboot stopped writes until an operator removed members.
[Unanimous recovery](unanimous-recovery.md) raised the cost of even one dead voter, because a power loss then waits for it.

## Design

A pure planner maps the member list and a health for each member to one change: add a learner, promote, or demote. The evaluator checks that like an admin's change.
The only durable state is two marks in the member list, `standby_voter` and `demoted`, and the deadline of a hold. So a new leader continues any exchange, and a list of 3/2/2 is restored without being stored.

| Question | Options | Choice |
|---|---|---|
| What is a standby? | A permanent learner is promoted in one step, but the leader would send it every entry, on the uplink that limits writes. A feed server already has the data. | A feed server. It reopens its storage as a voter, and its children move to another one. |
| Order | Promoting first passes through eight, which no model covers. Demoting first takes five voters through four. | The learner comes first in both cases, so no voter leaves before its successor could vote. Then six or more demote first, and the others promote first. |
| Which standby gives up its seat? | Storing whom each one replaces needs chains when a standby dies, and repair when an admin removes a member. | Counting. The configured size is the number of voters that are no standbys, with the demoted ones. |
| What is dead? | Continuous silence never ends for a voter that is up for one second in every five minutes. A timer that only steady health resets kills a voter with a short stall every 30 s. | Downtime that grows while the voter is down, and shrinks as fast while it is up. Every voter counts it, so a handover does not restart the delay. |
| A hold | A setting is lost with the leader, and a flag without an end is forgotten. | A logged deadline. |
| How does a node learn its role? | From the log: but Raft stops sending to a demoted voter, and the feed refuses a follower that has become a learner. From the voter links: but a learner has none. | While it follows nobody, it asks the voters. A demoted voter waits for a majority of the new list, as R10 requires. |

In the scenario `site-loss`, with a delay of 2 s and a small data set, seven voters ran again 7.2, 7.3, 7.9 and 9.1 s after the loss of site A, on a busy machine. No write failed, and the longest gap
during the replacement was 11 to 73 ms. Each promotion also takes one reopening of the standby's storage, which was not measured with a large data set.

Later fixes added [a third order](bug-standby-death-stops-writes.md), through a vacant seat, and [a recorded size](bug-voter-list-keeps-standbys.md).

## Wrong guesses

- **"A disk that changes its role should count as lost."** That looked conservative, and the first version did it. But a recovery quorum omits lost voters. With five voters, two that were demoted long ago
  and two old disks are four voters with data under the old list. Only the fifth has the newer entries, and as a learner again it would have reported a loss. So an intact disk would have counted as a third bad one.
  This was found by reading. The disk now becomes unverified, as after a reboot, and the explorer fails on any intact disk that is recorded as lost.
- **"A surplus standby should leave."** An admin who removes the demoted voters of a lost site would have lost the standbys too. Only an even list now gives one up, so each stays until a new voter is added.
- **The first standby needed 4.5 s to notice its promotion,** because it waited for 3 s of staleness and then for the dead voters' answers. It now asks once it has no upstream, and acts on the first answer.
- **A demoted voter could be a learner again before it had become a follower,** and then never caught up, because a voter without a Raft ID did not copy. One of 40 simulated seeds showed it, as a learner
  that timed out. The explorer had missed it, because its planner took only real followers for ready. `demoted_voter_is_learner_again.trace` has it now.
- **The explorer excused every exit of a voter that had applied its own removal,** because it counted that voter as refusing itself. Two such exits were avoidable, since a peer had already shown
  a newer list: after a removal that was applied in Raft mode, and during a slow copy. 10,000 further random walks found neither, so both are written traces, `added_again_*`.

## Checks

Shrinking is on by default, because the exhaustive searches for changes between five and six voters now end. They use `revert`, a rollback to the initial state, which needs no step that saves an image.
Each has one election besides the first leader. `models/check.sh -run large-replacement` repeats them in about half an hour on six cores; the quick checks are unchanged.

| Change | Entries | Bad disks | States | Result |
|---|---|---|---|---|
| 6 to 5; 5 to 6 | 2 | 2 reverted, erased, moved or declared; with reads and liveness | 73; 75 million | Safe and live |
| 6 to 5; 5 to 6 | 3 | 2 reverted, erased or declared | 219; 212 million | Safe |
| 6 to 5, with early commits | 2 | 2 reverted | 19 million | Safe |
| 7 to 6 | 2 | 3 reverted, erased or declared | 157 million | Safe |
| 6 to 7 | 2 | 2 reverted | 4 million | Safe |
| Any two changes from 5 with a standby, so 5 to 6 to 5 | 3 | 1 reverted or moved | 126 million | Safe |
| Any two changes from 7, so 7 to 6 to 5 and back to 7 | 3 | 1 reverted; none with liveness | 80; 3 million | Safe and live |
| 6 to 5 under the recovery rule of version 2 | 3 | 2 reverted | 5 million | Loses a write, so the search can find one |

Images from later than the start, and longer sequences, have only random walks. A search of 6 to 5 with three bad disks, which is beyond the promise, was stopped after 47 million states.

The planner has its own exhaustive test: every health of every member, in every list that it can reach. The explorer runs it on the real state machine, in `TestWalksWithLostSites`.
`TestReplacementUnderFaults` does so with whole nodes under the recorded workload, while sites fail for about the delay and nodes return with disks from another role.
