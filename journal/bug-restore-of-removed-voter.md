# A removed voter is restored although a node of the first release has later writes
Area: backup

**Found by** an independent model tester. A stopped voter was removed, a write followed, and the quorum was lost. `restore --from-node` of that voter exited with 0,
although a voter of the first release still ran. With peers of this release it exits with 1.

**Cause.** The first release refuses the key without saying that it was removed, so the node counted as silent. Since version 3 refuses such peers, all of them would count as silent.

**Fix.** A restore from a node or a backup fails if any seed's handshake shows protocol version 1.

**Test.** `TestRestoreFailsWhileANodeOfVersion1Runs`.
