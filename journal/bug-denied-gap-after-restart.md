# A dead voter blocked backups and its own removal after a joint restart
Area: feed

**Found by** an independent model tester. No voter had the start of the log, because the first release had restored the cluster or each voter had been erased.
After the upgrade one voter stopped, and the other two restarted together. `wait`, `backup` and the removal said that the dead voter might have that part.

**Cause.** Only memory recorded that every voter had denied the gap. After the restart no voter was complete, so the silent one withheld it.

**Fix.** A voter stores the end of that gap in `state-denied`. It then waits for no silent voter about the same gap, unless that voter has reported older entries since.

**Rejected.** The record of the silent voter's log is not enough alone: it may be from the middle of that voter's backfill.

**Cost.** There is one more small file, which older builds ignore. After such a restart the voters still need 10 s to become complete.

**Test.** `TestGapThatEveryVoterHasDeniedIsNotWithheldAfterARestart`. Both first cases were repeated on real processes.
