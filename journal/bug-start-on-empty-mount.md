# One start on an empty mount made a repair delete the recorded volume
Area: storage

**Found by** an independent model tester. The log was a bind mount, and the voters started once before the disk was mounted at its source.
Each took the empty directory for a new disk and began a repair. At the next start, that repair erased the intact volume on every voter.

**Cause.** The empty mount got the same label as the real volume, so the repair took that volume for its own failed replacement.

**Fix.** A random token, on the volume and in the data directory, identifies the volume that the node used last. A repair discards only that one,
or one whose files it has moved aside. A renewal syncs both new files before it deletes an old one, so a power loss always leaves a matching pair.
On any other volume, the node first deletes the recorded token, which needs no free space.

**Cost.** Each opening creates and deletes two empty files for each volume.

**Later fix.** A volume that returns during a repair gets no new token, because later damage would then have discarded it.

**Failed attempt.** The voter undid the repair when a volume with its previous token returned. A snapshot has that token too, so the undo
[lost acknowledged writes](bug-earlier-volume.md). A safe one would have to keep the marker's position, and survive a kill at each step.

**Limits.** The repair is not undone, so the operator must move the rest of the replica back from `damaged/` (`start_on_empty_mount`).
The error says so, except if the log was never compacted: the voter then opens it, and waits for its peers.
If the node was killed while that repair began, the next start also moves the real volume's files to `damaged/` on that volume, so they must be moved back too.

An unlabeled volume that the first release began to use looks like a wrong one, so the node waits (`new_volume_in_rollback`).
Opening the volume on trial would accept another node's replica.

**Tests.** `TestRepairThatBeganOnAnEmptyMountKeepsTheRecordedVolume`, `TestVolumeKeepsItsTokenAfterAPowerLossInARenewal`, `TestVotersRecoverFromAStartOnEmptyReplicaVolumes`
and `TestRepairKeepsAReturnedVolumeThatHasOpened` in `node`.
