# A first deploy and the runbook mishandled a linked `data_dir`
Area: operation

**Found by** an independent model tester, with a real service user. If `data_dir` was a symbolic link to a directory of root, the node could not create `LOCK`.
The runbook's `rm -r` removed only such a link, and failed on a mount point. Its restore steps moved `cluster/` away after a failed `restore`,
and its upgrade steps omitted the program that takes backups.

**Cause.** Neither `chown -R` nor `rm -r` follows a link.

**Fix.** `install.sh` changes the owner of the target if root made the link and the target is empty, because the node's user can replace the link.
The runbook empties the directory, joins the restore steps with `&&`, and names that program.

**Cost.** None.

**Tests.** `TestDeployChangesTheOwnerOnlyOfAnEmptyLinkTarget`, and `TestDeploymentAndRunbook` for the erased link. No test covers a failed `restore`.

**A missing target.** A deploy gives the link itself to `peerlog`, so the rule applies only to the first deploy. If the target was missing then, it kept its owner for good.
Giving the link back to root would be unsafe, because the node's user can replace it in between. So a deploy now refuses such a link before it changes anything (`TestDeployRefusesALinkWithNoTarget`).
