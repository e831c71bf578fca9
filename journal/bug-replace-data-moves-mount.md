# `--replace-data` moved a mount point aside, and a reboot brought the old cluster's files back
Area: operation

**Found by** an independent model tester, with `replica` or `replica/log` on its own mount. After a restore and a reboot, an acknowledged write was gone,
or the voters served the old cluster's data under the new cluster ID.

**Cause.** `mv` carried the nested mount into the `old-` directory, so the new files were on the parent disk. The next boot mounted the old disk over them.

**Fix.** `install.sh` refuses before any change if `replica`, `replica/log` or `replica/state` is a mount point.

**Cost.** Such a layout needs manual steps for a restore.

**Test.** `TestDeployRefusesToMoveAMountPointWithinTheData`.
