# The first release restored a backup of cluster version 2 into a broken cluster

**Found by** an independent model tester. The old `restore` accepted a `--no-events` backup. Its voters then failed to decode stored request IDs,
and the next rolling upgrade stopped at the first voter. Upgrading all voters repaired it.

**Cause.** The file has format 1, but its state is at cluster version 2. The first release does not check that.

**Done.** [The manual](../docs/backup.md#file-format) forbids it. No new code is on that path, since the first release's `backup` writes such a file too.
