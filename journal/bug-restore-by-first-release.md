# The first release restores a backup that its voters cannot read
Area: backup

**Found by** an independent model tester. The first release restored a `--no-events` backup of a cluster at version 2. On its voters, the retry of a write
with a request ID failed with a decode error, and the next rolling upgrade stopped at the first voter. Upgrading all voters repaired it.

**Cause.** Such a file has format 1, and that release does not check the cluster version in the state.

**Fix.** Every backup has format 3, and the first release's `restore` exits with 1 for it. A new format alone was rejected at version 2, because the first release's `backup`
could still write the old one. Version 3 refuses that client.

**Test.** `TestNewBackupsHaveAFormatThatEarlierReleasesRefuse`.
