# An erased node with a log mount did not start

**Found by** an independent model tester. A node whose `data_dir` held only an empty mount at `replica/log` exited with "has data but no owner.json".

**Cause.** The directory `replica` counted as data, although a mount point within it cannot be removed.

**Fix.** A `replica` with a mount point and no files, apart from `lost+found`, is no data. The node copies the data from its peers.

**Cost.** None. A founding voter still refuses such a directory, because no rename can install its first replica there. It keeps its permit, and says what to do.

**Test.** `TestDirectoryWithoutOwnerOpensOnlyIfItsMountIsEmpty` and `TestEmptyMountDoesNotConsumeThePermit`. Both cases were also run on real mounts.
