# One empty disk after a voter removal lost acknowledged writes
Area: consensus

**Found by** an independent model tester, on whole nodes in the simulation.

**Symptom.** A removed voter missed the commit of its removal. After a power loss it won an election with the lagging voters and one empty disk, without 20 acknowledged writes.
With ordinary load and no network fault, the voter missed its removal in 7 of 30 trials.

**Cause.** Joint recovery let half of an even list, if verified, proceed with any other participant. That holds only for the current list, and every replacement passes through an even one.

**Fix.** [One quorum rule](recovery.md#one-quorum-rule) replaces joint recovery. A lost voter is in no quorum.

**Cost.** Four voters stop when one is down and another reboots, and two voters cannot replace a lost disk.

**Test.** `TestEmptyDiskAfterVoterRemovalLosesNoWrite`, which fails with the patch `half-verified-quorum` of `experiments/mechanism-removal`.
