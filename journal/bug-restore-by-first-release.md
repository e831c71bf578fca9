# The first release restores a backup that its voters cannot read

**Open.** The case is `restore_by_first_release`.

**Found by** an independent model tester. The first release restored a `--no-events` backup of a cluster at version 2. On its voters, the retry of a write
with a request ID failed with a decode error, and the next rolling upgrade stopped at the first voter. Upgrading all voters repaired it.

**Cause.** Such a file has format 1, and that release does not check the cluster version in the state.

**No fix was built.** A newer format for `--no-events` would cover only this release's command. The first release's `backup` writes the same file,
and to refuse it would stop the scheduled backups of a cluster that has just been upgraded. [The manual](../docs/backup.md#file-format) forbids such a restore.
