# A repeated deploy left data that root owned
Area: operation

**Found by** an independent model tester. If `deploy.sh --replace-data` was interrupted after it had moved the new data behind a symbolic link,
repeating it did not help: the node failed with `permission denied`.

**Cause.** The script changed the owner last. A repeated run finds current data, and then does not follow the link, which the node's user can change.

**Fix.** The staged data gets its owner before the move. An empty target of a link is staged in the same way.
A second tester found that a mount point behind the link needs its owner then too.

**Cost.** None.

**Test.** `TestInterruptedDeployLeavesNoDataThatRootOwns`.
