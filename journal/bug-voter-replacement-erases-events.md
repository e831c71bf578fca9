# Replacing the voters erased every appended event
Area: storage

**Found by** an independent model tester, who rotated all voter keys by the runbook. `log read` then printed 0 of 288 events and exited with 0.

**Cause.** A new voter starts from a snapshot, which holds no events, and nothing copied the older log.

**Fix.** A new voter [copies the older log](backfill.md) from its peers. `wait` covers that copy, and `member remove` is refused until a majority of the
remaining voters has it. `log read` says where the log starts if earlier changes are not retained.

**Cost.** Replacing a voter takes as long as copying the log: at least an hour for 400 GB at 1 Gbit/s. Backfill is a new stream of protocol version 2.

**Tests.** `TestNewNodesNeverReturnLessSilently`, `TestNewVoterCopiesTheWholeLogNewestFirst` and `TestGuardCountsOnlyCurrentAndCompleteVoters`.
