# One flipped bit in `owner.json` stopped a node at every start

**Found by** an independent model tester. The node exited with `has format version 3`, although its replica was intact.

**Cause.** The file has no checksum, and its errors never counted as damage.

**Fix.** The node knows what the file must hold, so it rewrites a file that differs from that in one byte. This also covers files of the first
release, which a new checksum would not. A file that cannot be parsed is reported as damaged.

**Left.** A wrong digit that names another valid cluster or key looks like a typing error in the configuration, so the node stops and names both causes.

**Cost.** A later format version must add a field to the file. A damaged version is raised to the current one, which rules out a rollback.

**Tests.** `TestOwnerFileWithOneWrongBitIsRepaired`, `TestMistypedClusterIDIsNotTakenForDamage` and `TestUnrecognizableOwnerFileIsReportedAsDamage`.
