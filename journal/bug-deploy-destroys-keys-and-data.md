# The deploy scripts overwrote private keys, and rolled a restored cluster back
Area: operation

**Found by** an independent model tester. Deploying another cluster's directory, or a restore with new keys, overwrote each node's
only key, after which its data did not open. Repeating the restore's loop with `--replace-data` replaced live data with the backup's.
Another tester saw `deploy.sh` move the old data aside and report success after `tar` had failed.

**Cause.** `install.sh` never looked at what was installed, and the status of a pipeline is that of its last command. The runbook
copied the restored directories over the workstation's keys.

**Fix.** `install.sh` compares the key and the cluster ID with the installed key and `owner.json` before it changes anything. It
refuses a difference, or with `--replace-data` keeps the old key and config beside the old data. It keeps data that already belongs to
the new cluster, and copies restored data under a temporary name, so that half a copy never counts as that. `deploy.sh` sends
`install.sh` only after `tar` has succeeded. The runbook moves the old directories aside.

**Cost.** `--replace-data` no longer erases a node of the same cluster and key. The host needs GNU tar.

**Tests.** `TestDeployKeepsTheKeyAndDataOfAnotherCluster`, `TestRepeatedDeployOfARestoreKeepsNewWrites` and `TestDeployInstallsNothingAfterTarFailed`.
