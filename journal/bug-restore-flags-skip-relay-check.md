# Two flags of `restore` readmitted revoked keys
Area: backup

**Found by** an independent model tester. The followers had missed a revocation that the running relays held. The errors of `restore`
advised `--ignore-other-survivors` or `--members-from-node`, and with either flag it succeeded with the revoked keys as members.

**Cause.** The [check of the relays](bug-survivor-readmits-revoked-key.md) was part of the comparison of the survivors' logs, which neither ran.

**Fix.** The check follows every choice of a list, except by `--members` and `--keep-backup-members`. It connects with the key of each
stopped node that a flag names, and with the client's configuration if that is of the same cluster.

**Cost.** If the cluster had relays, the restore waits up to 5 s more for each of those keys.

**Test.** `TestRestoreChecksTheRelaysForEveryMemberSource`.
