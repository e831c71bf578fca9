# A partly repaired disk counted as data after a reboot
Area: consensus

**Found by** an independent model tester, on whole nodes in the simulation.

**Symptom.** Two voters replaced their damaged data by a copy from a lagging voter, and rebooted. They then completed a quorum that elected a log without an acknowledged write.

**Cause.** The knowledge of the loss was only in memory and in the marker, and a reboot erases both.

**Fix.** A lost voter syncs a loss record in its data directory before any other write. Only its verification under a leader removes the record.

**Cost.** The file `replica/trust` is new, and version 1 refuses a data directory that has had one.

**Test.** `TestPartlyRepairedDisksDoNotCountAfterReboot`, which fails with the patch `no-loss-record`.
