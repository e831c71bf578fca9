# A restore took events and members from entries that the cluster had dropped
Area: backup

**Found by** an independent model tester, in two cases. `--events-from` with a backup from before a forced recovery replaced five acknowledged events
by five lost ones. `--members-from-node` with a former leader's disk readmitted a revoked key, because an uncommitted change had the version of the revocation.

**Cause.** Both compared only indexes or versions, which two histories can share, and never terms.

**Fix.** The backup's position must be in the survivor's history, by the check that the feed applies to a child. A stopped node's unapplied member changes
count only if its log is at least as new as the backup, by Raft's order.

**Cost.** None.

**Tests.** `TestBackupOfALostHistoryDoesNotReplaceTheSurvivorsEvents` and `TestRestoreIgnoresAMemberChangeThatALaterLeaderReplaced`.
