# A restore from a survivor readmitted a revoked key
Area: backup

**Found by** an independent model tester. The surviving follower had missed a removal, which a running relay had seen. The revoked
key wrote to the restored cluster.

**Cause.** `restore --from-node` fetched the relay's member list, but used it only to find other survivors.

**Fix.** It exits with 2 if that list is newer than the one that it would use, and prints the differences.

**Cost.** The operator must then pass `--members` or `--keep-backup-members`.

**Test.** `TestRestoreFromASurvivorDoesNotReadmitARevokedKey`.
