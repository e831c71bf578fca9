# A repair deleted the files of a wrong volume

**Found by** an independent model tester, and listed as a limit of [the volume records](bug-late-mount-over-old-files.md). At a path with no record, a volume with
other files did not match the rest of the replica. The node took that for damage, and deleted the files at the end of its repair.

**Cause.** Such a volume cannot be told from the node's own, if that is damaged at its first start with this release.

**Fix.** Before a repair, the node hard-links the files of each volume without its label into `unrecognized/` on that volume, and never deletes that directory.
Waiting was rejected without a trial, because real damage must still repair itself.

**Cost.** The files take their space until the operator deletes them, which can delay the repair. If a link fails, the node waits and says why.

**Test.** `TestRepairKeepsTheFilesOfAnUnlabeledVolume` in `node`.
