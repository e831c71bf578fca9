# A removed voter ran on, and a member exited as removed
Area: consensus

**Found by** three independent model testers, on real processes.

**Symptoms.**

- A voter that had missed its removal ran on in 5 of 61 removals, and advised `peerlog restore` on a healthy cluster.
- A `relay_only` voter exited as removed while its relay had no member list.
- A voter that was added again with its old disk exited when it replayed its earlier removal.

**Cause.** A voter concluded its removal from a quorum of "not a member" refusals, whoever sent them, or from any applied list without its key. After the others had moved, it reached too few of them.

**Fix.** A refusal says "removed" only if the refusing node's list is newer than the last one that had the key. It carries the signed links, so one refusal can prove a complete removal.
A copying voter does not exit while a peer reports a newer list. A removed node exits with status 7, which the unit does not restart, and never advises a recovery.

**Cost.** The refusal code and the exit status are new.

**Tests.** `TestRemovedVoterExitsAfterMostVotersHaveMoved`, `TestLearnerKeepsRunningWhenEmptyVotersRefuseItsKey` and `TestRemovedVoterIsAddedAgainWithItsKeyAndDisk` in the simulation.
