# An upgraded leaf refused the retry of an applied write under voters of version 2
Area: clients

**Found by** an independent model tester. A put with an unscoped request ID applied through a leaf of version 2. After that leaf's upgrade, its retry was refused as invalid.

**Cause.** A leader of version 2 gives an unscoped ID the scope of the leaf, so a retry through another leaf applies again. An upgraded leaf therefore sent no such ID at all, although a leader of version 3 still replays a stored outcome.

**Fix.** The leaf first sends a probe with the same ID: a conditional put with a lease that does not exist. It fails without using up the ID, unless the ID has an outcome, which makes it a conflict. Only then the leaf sends the write, which is replayed.
A new write without a scope is still refused, as from cluster version 3 on. Allowing it would bring back the write that applies twice.

**Cost.** One logged round trip for each unscoped write through an upgraded leaf, until the cluster has version 3.

**Test.** `TestUpgradedLeafReplaysAnUnscopedIDAndExecutesNone`.
