# Voters acknowledged writes into deleted files
Area: storage

**Found by** an independent model tester.

**How it showed.** The data directories of running voters were deleted. They stayed ready and acknowledged a write 35 s later. After a restart no voter had data.

**Cause.** Writes and syncs of an open file succeed after its name is gone.

**Fix.** After each sync the log checks that its path still names the open file, and an idle node checks its directories. A voter that fails the
check leaves the Raft group but keeps its files open, so that `backup --local` can save them. [The reopening](bug-reopened-storage.md) had a related fault.

**Cost.** One `stat` for each sync.

**Tests.** `TestVotersWithDeletedDataDirectoriesAcknowledgeNothing`, `TestVotersWithDeletedDataRefuseWritesAndKeepTheirData` and the scenario `outdated-disks`.
