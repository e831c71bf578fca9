# A node ran on an old copy below the mount point of its recorded volume

**Found by** an independent model tester. The data directories were moved with `cp -a` while the volumes were mounted. At a later start the mounts
were late. The voters returned an old value, and acknowledged a write that was gone once the volumes were mounted.

**Cause.** The copy had the volume's label, so the node concluded that the operator had moved the part off its volume.

**Fix.** Each opening renews the volume's [token](bug-start-on-empty-mount.md), and only a copy with the latest token replaces the volume.
A mounted volume with an old token is still accepted, because a disk that was rolled back must repair itself.

**Cost.** To use an older copy, the operator must delete the `mounted-*` file that the error names.

**Limit.** If the mount is late at the very first start after the copy, the files are exactly those of an intended move, so the node runs on the copy
(`late_mount_after_copy`). A full disk prevents the renewal, which extends that to later starts.

**Test.** `TestOnlyTheLatestCopyReplacesARecordedVolume` in `node`.
