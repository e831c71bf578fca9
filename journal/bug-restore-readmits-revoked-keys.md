# A restore readmitted keys that were revoked after the backup
Area: backup

**Found by** an independent model tester. A revoked truck was a member of the restored cluster, and read a new secret.

**Cause.** The restore used the backup's member list, and gave no warning.

**Fix.** It takes the newest list from the old cluster's voters or followers, and prints the differences. With no such source it
exits with 2 until the operator chooses one.

**Cost.** `restore --from` needs a client's config or another flag.

**Test.** `TestRestoreDoesNotReadmitARevokedKey`.
