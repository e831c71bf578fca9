# An intact disk was taken for an old one
Area: consensus

**Found by** the project's own fault runs. An independent model tester then showed, from a constructed disk and marker, that the documented remedy did not work.

**Symptom.** A voter that was killed during a catch-up no longer counted as having data. If the quorum depended on it, `--force-recovery` changed nothing, and the error advised a restore.

**Cause.** The copy replaced the marker's last entry by one of a lower term, and did not update the marker.

**Fix.** Before either writer of the log replaces that entry, the marker names the replacing entry too. The disk then passes the comparison before and after the write.

**Cost.** The marker has more fields, and a replacement writes it once more.

**Tests.** `TestVoterStaysVerifiedAfterInterruptedCopyOfLowerTerm` in the simulation, and `core/testdata/r1_replaced_suffix.txt`.

**On real processes.** A voter won ten elections whose entries reached nobody, and was killed while it copied an earlier leader's entries over them.
With one of the other two voters down, the first release then took no write for 30 s and advised a restore. A restart with `--force-recovery` did help there,
after the copy had finished. With the fix, a write succeeded within 2.1 s. The first release needed 0.5 s if the voter was killed after its copy.
