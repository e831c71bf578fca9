# A short contact after a succession stopped a truck's offline reads
Area: consensus

**Found by** an independent model tester, whose truck lost its link between the adoption of a successor and its catch-up. One handshake is enough to adopt.

**How it showed.** The leaf had lost no write, and had not rebooted. It refused every local read until its next contact, although it had answered them before.

**Cause.** Each adoption cleared the node's marker, because a voter's marker would verify it for a cluster that has not confirmed it. The marker of a follower or leaf says only how much the node has shown.

**Fix.** A follower or leaf whose replica is a prefix of the successor's history keeps its marker. One that has diverged starts empty and loses it, as before, and so does a follower that founds the successor.

**Cost.** Such a node is ready with its earlier state at once, as after any restart. `peerlog wait` tells when it has caught up.

**Test.** `TestAdoptionKeepsAPrefixReadableOffline`.
