# `recover --from` retired voters that could not read the backup
Area: backup

**Found by** an independent model tester, who checked the new format version during an upgrade.

**How it showed.** The voters of version 3 retired, and only then refused the file. A repetition failed in the same way.

**Cause.** The holder of the backup was chosen by its free space alone.

**Fix.** The holder must read the file's format, and every participant must run the cluster version of its state. Otherwise the command refuses before the retirement, and names the voters to upgrade.

**Test.** `TestBackupGoesOnlyToVotersOfItsVersion`.
