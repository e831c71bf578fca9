# A mount point stopped a repair and `--replace-data`
Area: storage

**Found by** independent model testers, with real mounts.

**How it showed.** A voter whose `replica/log` was a mount point found damage and copied its data. It then failed to delete the damaged copy, and no later start
succeeded. `deploy.sh --replace-data` failed if `data_dir` was a mount point.

**Cause.** Both renamed a directory. Linux moves a mount with its parent and then refuses to remove it, and refuses to rename the mount point itself.

**Fix.** If `replica`, `replica/log` or `replica/state` is a mount point, the node moves the entries instead, and those of a mount to a subdirectory of that mount.
The target is called `damaged.moving` until the last entry has moved, and every opening finishes such a move first, so half of a replica is never used.
`install.sh` keeps the old and the staged data inside a mounted `data_dir`, and moves `owner.json` last.

**Limit.** Before Linux 5.8, a bind mount of the parent's own device is not recognized.

**Cost.** None without such a mount.

**Tests.** `TestReplicaWithAMountPointIsMovedAsideWhollyOrNotAtAll` fails each file operation in turn. `TestVoterRepairsALogOnItsOwnMount` and
`TestDeployReplacesDataOnAMountPoint` simulate the mount. The repair was also run on a real bind mount, with a restart afterwards.
