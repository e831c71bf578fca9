# One start on an empty mount made a repair delete the recorded volume

**Found by** an independent model tester. The log was a bind mount, and the voters started once before the disk was mounted at its source.
Each took the empty directory for a new disk and began a repair. At the next start, that repair erased the intact volume on every voter.

**Cause.** The empty mount got the same label as the real volume, so the repair took that volume for its own failed replacement.

**Fix.** A random token, on the volume and in the data directory, identifies the volume that the node used last. A repair discards only that one,
or one whose files it has moved aside. A renewal syncs both new files before it deletes an old one, so a power loss always leaves a matching pair.
On any other volume, the node first deletes the recorded token, which needs no free space.

**Cost.** Each opening creates and deletes two empty files for each volume.

**Later fix.** If the real volume returns before the voter is ready, the voter moves its other part back from `damaged/`. It recognizes that volume by its
[former token](bug-earlier-volume.md). A volume that returns during a repair gets no new token, because later damage would then have discarded it.

**Limits.** With more than one volume, and on other roles, the files are kept, but the operator must move them back (`start_on_empty_mount`). A move on a volume is not atomic,
so its undo would need a record of its own. That was not tried.

An unlabeled volume that the first release began to use looks like a wrong one, so the node waits (`new_volume_in_rollback`).
Opening the volume on trial would accept another node's replica.

**Tests.** `TestRepairThatBeganOnAnEmptyMountKeepsTheRecordedVolume`, `TestVolumeKeepsItsTokenAfterAPowerLossInARenewal`, `TestVotersRecoverFromAStartOnEmptyMounts`,
`TestInterruptedUndoKeepsTheStateAndTheLossRecord` and `TestRepairKeepsAReturnedVolumeThatHasOpened` in `node`.
