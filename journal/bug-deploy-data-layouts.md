# `deploy.sh --replace-data` mishandled two layouts
Area: operation

**Found by** an independent model tester. With `data_dir = "../disk/NAME"` the script failed. If `data` was a symbolic link, it
moved the link, and put the new data on another disk.

**Cause.** `install.sh` resolved relative paths in its staging directory, and did not resolve links.

**Fix.** It resolves the paths from the installed location of the configuration, and replaces the target of a link. It refuses a
target with unrelated files, because the node's user can change the link, and the script runs as root.

**Cost.** None.

**Test.** `TestDeployReplacesDataOutsideTheNodeDirectory` and `TestDeployRefusesToReplaceUnrelatedFilesBehindALink`.
