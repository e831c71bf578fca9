# Two old disks and a partition lose writes
Area: consensus

**Found by** an independent model tester, on real processes.

**Symptom.** Four of seven voters acknowledged writes. Two of them returned with old disks and no markers, and reached only the other three. Those five began a second history.

**Cause.** A recovery quorum was any majority plus one, so it tolerated one undetected old disk.

**Fix.** A recovery [waits for every voter that is not known to be lost](unanimous-recovery.md).

**Tests.** `core/testdata/two_old_disks.txt`, `TestWalksWithBadMinority`, `TestMinorityOfOldDisksWaitsForTheHolders` and the scenario `old-disks`.
All fail with the patch `recovery-omits-absent-voters`.
