# The demotion of the voter with `hold_cluster_version` ended the rollback
Area: operation

**Found by** an independent model tester. During an upgrade, the one voter that held the cluster version was down for `replacement_delay`. The leader demoted it and raised the version, so the earlier release refused every voter's data.

**Cause.** Only the present voters had to permit a version. A voter that was down before its upgrade was passed over in the same way.

**Fix.** A demoted voter keeps the version until it votes again or is removed, and the leader's note names it.

**Cost.** An upgrade does not finish while a voter is demoted.

**Test.** `TestDemotedVoterKeepsTheClusterVersionUntilItIsRemoved`.
