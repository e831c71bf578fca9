# A repair deleted the files of a wrong volume
Area: storage

**Found by** an independent model tester, and listed as a limit of [the volume records](bug-late-mount-over-old-files.md). At a path with no record, a volume with
other files did not match the rest of the replica. The node took that for damage, and deleted the files at the end of its repair.

**Cause.** Such a volume cannot be told from the node's own, if that is damaged at its first start with this release.

**Fix.** Before a repair, the node hard-links the files of each volume without its label into `unrecognized/` on that volume, and keeps that directory.
It omits the files with the names that a replica uses.
Waiting was rejected without a trial, because real damage must still repair itself.

**Failed attempts.** The first version linked every file. A volume of the first release has no label, so it kept links to its own damaged replica, and a second tester saw a repair
that never ended. The second version deleted those links when a repair lacked space. A third tester showed that they stayed if the copy did fit: retention then dropped
intact events that no other node had, and later writes filled the volume.

**Still open.** A repair deletes another node's replica from a wrong volume that this release has never used (`wrong_replica_volume`).

**Cost.** The other files take their space until the operator deletes them, which can delay the repair. If a link fails, the node waits and says why.

**Tests.** `TestRepairKeepsTheFilesOfAnUnlabeledVolume` and `TestRepairLinksNoReplicaFileOfAnUnlabeledVolume` in `node`.
