# One flipped bit in `owner.json` stopped a node at every start
Area: storage

**Found by** an independent model tester. The node exited with `has format version 3`, although its replica was intact.

**Cause.** The file has no checksum, and its errors never counted as damage.

**Fix.** The node knows what the file must hold, so it rewrites a file that differs from that in one byte. This also covers files of the first
release, which a new checksum would not.

A later tester made reads of the file fail with `EIO`, and the node retried for good. A file that is unreadable or cannot be parsed is now rewritten if the peer cache,
which the node signs, has this key and cluster. Without that proof the disk may be another node's, so the error says to move the directory aside.

**Left.** A wrong digit that names another valid cluster or key looks like a typing error in the configuration, so the node stops and names both causes.

**Cost.** A later format version must add a field to the file. A damaged version is raised to the current one, which rules out a rollback.

**Tests.** `TestLostOwnerFileIsRewrittenOnlyForTheOwnerOfThePeerCache`, `TestOwnerFileWithOneWrongBitIsRepaired`, `TestMistypedClusterIDIsNotTakenForDamage` and `TestUnrecognizableOwnerFileIsReportedAsDamage`.
