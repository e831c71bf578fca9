# `--events-from` could not merge two logs that each lacked a part
Area: backup

**Found by** an independent model tester. One follower had the log indexes 2 to 5 and 40 to 47, and another 4 to 47. The command that `restore` advised failed in both directions.

**Cause.** Every event through the end of the backup came from the file alone.

**Fix.** The survivor's entries fill each gap of the file.

**Limit.** If a coalesced entry of the survivor, as from an earlier restore, reaches beyond such a gap, the command still fails, because its events would appear twice.

**Tests.** `TestSurvivorAndBackupFillEachOthersGaps`, and `TestBackupWithAGapDoesNotReplaceTheSurvivorsEvents`, which now requires every event in place of a refusal.
