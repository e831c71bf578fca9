# No bare unverified majority, and no voter change into or out of a list of one or two
Area: consensus

## The problem

Four known losses had two causes. `--force-recovery` let a bare majority of unverified voters continue under the same cluster ID. A voter that moved with it and returned to its first marker
lost writes (a model counterexample of 6 steps, after 2,056 states), and lost member changes stopped healthy nodes. And in a list of one or two voters, one old disk is no minority:
a sole voter's image from before the cluster grew elected itself, and returned an overwritten value.

## Options

| Option | Result |
|---|---|
| Keep the flag, and detect its losses | It had needed skipped terms, a raised list version and several checks, and three cases stayed open. |
| **A bare majority continues only as a [successor](succession.md)** | Chosen. Its log indexes, terms and cluster ID are new, so nothing can mix the histories. |
| Refuse only the growth of a small list, and allow a removal from three voters with `--force` | My first guess, so that a stolen key could still be revoked at once. The model loses a write with one old disk, 8 steps into a change from three voters to two. |
| **Refuse both, and let a forced removal from three leave a vacant seat** | Chosen. |

A vacant seat is a voter whose key nobody has. Each quorum of its list is a quorum of the list before and of the list after, so leaving and taking the seat are single changes.
Nodes of version 2 take it for a voter that is down. It is not in the model. 600 explorer walks left 1,153 seats vacant and filled 767, among old disks and partitions, with no failure.

Data from before cluster version 3 may be such an image, because its list could grow. So a list of one or two from that time needs `--confirm-voters` once, unless the marker verifies it.
The cost is one manual step for a small cluster that is upgraded by a reboot or in a container.

## What stays

- **The founding state stays.** The model is safe without it, but a candidate of version 2 would count a repeated permit toward its five of seven, and a disk with only a permit cannot know the cluster version.
- **The checks for lost histories stay,** because data of version 2 can hold a forced recovery.

## An image from before a succession

A sole voter's image is a whole old cluster. If it reaches no node of the successor, it serves whoever has not heard of that. No rule of the voter can prevent this.
Take a block-level image of a stopped voter, and compare two runs. In the first, the voter boots from it at once, while its followers and relays are down. In the second,
the cluster grows and commits writes, and the voter then boots from it behind a partition. Its disk, its inodes, its missing marker and the messages that it receives are equal in both.
The successor cannot change an image that precedes it, and a clock cannot tell the second run from a long power cut. So the voter serves in both runs or in neither.

| Option | Why it lost |
|---|---|
| Require `--confirm-voters` after every reboot of a list of one or two | Every such cluster would stay down after each power loss, although a connected majority must keep writing. The flag would go into the unit file, and then confirm the image too. |
| Wait for an answer of a follower or relay | One that is down stops the cluster, one that has missed the succession answers wrongly, and a cluster may have none. |
| Forbid the growth | The same image loses the same writes with no growth. The cause is that one disk is all of the old list, and only a minority of old disks is survivable. |

So it is an assumption, of the same kind as a majority of old disks: discard the images at a succession. `peerlog recover` says so before it asks. The voter waits 3 s after a reboot,
in which any node of the successor that dials it ends the old cluster. `TestImageOfASoleVoterJoinsTheSuccessor` checks that on real processes.

## An outdated report of a loss

One of 600 walks lost a write with only three bad disks of seven, and the explorer's oracle excused it, because it counted a voter as bad while any candidate still took it for lost.
A paused candidate had kept that voter's report while the voter caught up and became the only intact holder of a write. Expiring the report sooner does not help, since a paused process has no ticks
and its sockets hold more reports. Checking it only for the acknowledgements is too late, since the new term's entries would win the next election.
So a report now echoes its poll, and a vote omits a voter only on a report that was requested after the last vote. That adds one round trip to such an election.
`r6_outdated_loss.txt` fails with the patch `recovery-takes-outdated-loss`, and the oracle no longer has the excuse.
