# A repair deleted the files of a wrong volume

**Found by** an independent model tester, and listed as a limit of [the volume records](bug-late-mount-over-old-files.md). At a path with no record, a volume with
other files did not match the rest of the replica. The node took that for damage, and deleted the files at the end of its repair.

**Cause.** Such a volume cannot be told from the node's own, if that is damaged at its first start with this release.

**Fix.** Before a repair, the node hard-links the files of each volume without its label into `unrecognized/` on that volume, and keeps that directory.
Waiting was rejected without a trial, because real damage must still repair itself.

**Later fix.** A second tester found that a volume of the first release, which has no label, then kept links to its own damaged replica. If the copy did not fit beside it,
the repair never ended. A repair that lacks space now deletes the log segments and data files in `unrecognized/`, by their names. Those could be another node's.

**Cost.** The other files take their space until the operator deletes them, which can delay the repair. If a link fails, the node waits and says why.

**Tests.** `TestRepairKeepsTheFilesOfAnUnlabeledVolume` and `TestRepairFreesTheSpaceOfTheReplicaOnAnUnlabeledVolume` in `node`.
