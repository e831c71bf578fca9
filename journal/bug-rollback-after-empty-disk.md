# A voter that had lost its disk could not be rolled back
Area: consensus

**Found by** an independent tester of the operator's tools. With `hold_cluster_version`, the first release refused the voter's
directory as format version 2.

**Cause.** The trust record raises the format version, because the first release would ignore the record and vote. Nothing lowered
it again.

**Fix.** A voter lowers the format version once it is readable, has no trust record, and its store is at cluster version 1. Until
it has recovered, the rollback is still refused.

**Test.** `TestRecoveredVoterCanBeRolledBackOnlyAtVersion1`.
