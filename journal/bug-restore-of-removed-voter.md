# A removed voter is restored although a node of the first release has later writes

**Open.** The case is `restore_of_removed_voter`.

**Found by** an independent model tester. A stopped voter was removed, a write followed, and the quorum was lost. `restore --from-node` of that voter exited with 0,
although a voter of the first release still ran. With peers of this release it exits with 1.

**Likely cause.** The first release refuses the key without saying that it was removed, so the node counts as silent. That was not traced, and no fix was built.
