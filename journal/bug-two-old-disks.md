# Two old disks and a partition lose writes

**Found by** an independent model tester, on real processes.

**Symptom.** Four of seven voters acknowledged writes. Two of them returned with old disks and no markers, and reached only the other three. Those five began a second history,
although the documents listed up to three old disks as survived.

**Cause.** A recovery quorum is a majority plus one, so it tolerates one undetected old disk.

**Why it is not fixed.** The five voters have the same disks, markers and messages as in a run in which two voters are down and two others have only rebooted.
The promise for that run is that writes resume. Any rule therefore either loses the write in one run or stops in the other. A quorum of six would move the limit to three old disks,
and would need an operator after every power loss that leaves two voters down. `docs/recovery.md` now states the bound, and that a recovery quorum waits 3 s for the absent voters.

**What changed.** Every recovery election records its term boundaries, so nodes with the lost writes are [detected](bug-lost-history-undetected.md) after compaction too.
If the terms repeat, [a snapshot compares their values](bug-snapshot-keeps-lost-values.md).

**Test.** `core/testdata/two_old_disks.txt` shows both runs and their equal states. Its expected output holds the violation.
