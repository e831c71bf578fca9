# `restore --members-from-node` missed an acknowledged revocation
Area: backup

**Found by** an independent model tester, who killed the voters just after `member remove` had returned. The revoked key wrote to the restored cluster.

**Cause.** The list came from the applied store, and the revocation was only in the log.

**Fix.** The list is the last one in the log, as for `--from-node`. So a member change whose outcome was unknown may appear.

**Test.** `TestNewestMembersIncludeUnappliedEntries`.
