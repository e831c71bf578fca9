# `deploy.sh --replace-data` left a dangling link
Area: operation

**Found by** an independent model tester. A follower or leaf whose `data_dir` is a symbolic link did not start after the script had replaced
its data, and repeating the script did not help. No data was lost.

**Cause.** The [fix for linked data directories](bug-deploy-data-layouts.md) moves the target of the link aside. Only restored data created
the target again, and only a voter has such data.

**Fix.** `install.sh` creates an empty target where it has moved one away. It creates none that was missing before, because that disk may not be mounted.
It also syncs the file system of the data, which it had not done after the last rename on a separate disk.

**Cost.** None.

**Test.** `TestDeployWithNoNewDataKeepsTheTargetOfALink`.
