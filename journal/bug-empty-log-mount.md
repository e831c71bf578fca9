# An erased node with a log mount did not start
Area: storage

**Found by** an independent model tester. A node whose `data_dir` held only an empty mount at `replica/log` exited with "has data but no owner.json".

**Cause.** The directory `replica` counted as data, although a mount point within it cannot be removed.

**Fix.** A `replica` with a mount point and no files, apart from `lost+found`, is no data. The node copies the data from its peers.

**Founders and restores** still refused such a directory, because no rename can install their first replica across a mount. They now rename it to `incoming/`,
copy each file atomically, and delete that directory. Every opening finishes such a copy first, so half of a replica is never used.

**Cost.** That first start copies the replica, and needs space for both copies meanwhile.

**Tests.** `TestDirectoryWithoutOwnerOpensOnlyIfItsMountIsEmpty`, `TestRestoredReplicaIsCopiedToAnEmptyMount`, and `TestPermitFoundsOnAnEmptyMount`,
which loses power at every operation. All three cases were also run on real mounts.
