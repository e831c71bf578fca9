# A member removal that a forced recovery had lost stopped the healthy member
Area: consensus

**Found by** an independent model tester. A voter that had applied the lost removal returned, and the removed voter, now part of the only quorum, exited with status 7.

**Cause.** Nodes, relays and clients trust the highest version of the member list, and the lost list had a higher one than the recovered cluster.
For the same reason, a client with the lost list ignored the recovered voters as outdated.

**Fix.** A leader whose term is far above the list's version, which only a forced recovery causes, first logs the same list with its term as the version.
Every comparison of versions is then right again.

That left the lost voter links in circulation. A second tester showed that a client's cache spread one, which stranded the trucks that returned after every voter
was replaced. A process now drops the links before a recovery that lead away from the voters with which the cluster went on.

Checking a refusal against the refuser's history was rejected: relays and clients have no history, and each comparison would need its own check.

**Cost.** Versions are large numbers after a forced recovery. The entry takes no log index, and nodes of the first release accept it.

**Limit.** Until the recovery has committed, the lost removal is the cluster's newest state, and a running relay that holds it can stop the removed member (`lost_removal_before_recovery`).
A process that adopted a lost link, and stays away until every voter is replaced, needs new seeds and an empty cache (`lost_voter_change`). A link from a list that it has already left
cannot replace a held one, because the keys of any retired list could then take it over.

**Why these limits remain.** In the first case, the voter exits before any process has `--force-recovery`. It has received the same messages as after a removal that stays,
where it must exit. Ignoring the relay's proof would bring back [the removed voter that runs on](bug-removed-voter-runs-on.md), and a longer delay only moves the limit.

In the second case, the leaf holds a link from list A to list B, and is offered one from A to another list. The retired keys of A could sign the same offer with no recovery.
To tell the two apart, the leaf needs a statement of the recovery that voters of B have signed. No format has one, and the survivors need not be a majority of B.
These are arguments from the code; no further fix was built.

**Tests.** `TestRemovalThatAForcedRecoveryLostStopsNoMember` in the simulation, and `TestLinkThatAForcedRecoveryLostBlocksNoLaterLink` and
`TestLostLinksAreDroppedAndStrandNoOutdatedProcess` in `voterchain`.
