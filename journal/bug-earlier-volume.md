# Voters ran on an earlier volume without a warning
Area: storage

**Found by** an independent model tester. Three voters moved to larger volumes, and a reboot with a stale `fstab` mounted the earlier ones.
A read returned an overwritten value, and a log index was issued twice.

**Cause.** A mounted volume needed only the right label, so that a rolled-back disk could repair itself. Its outdated [token](bug-start-on-empty-mount.md) was renewed.

**Fix.** Whenever a voter becomes ready, it increments a generation on the volume, and then in the data directory. It waits, and changes nothing, while the volume's
is the lower one. The check can only refuse a start, so it cannot make a voter more trusted. The count continues after a move off the volume.

**Later fix.** A third tester accepted an earlier copy by deleting the record, which restarted the count from that copy. The abandoned volume then passed as the latest one,
and a read returned an overwritten value. A new generation is now at least the wall clock's time in milliseconds. A wrong clock never lowers it.

**Failed attempt.** A voter whose token did not match wrote a loss record, which the return of the previous token lifted. That return also undid a repair.
A second tester broke this in five ways, and it was removed.

- A token identifies a start, and not the end of the log. A snapshot from after that start lifted a loss that the marker had revealed, which lost acknowledged writes.
- Random tokens have no order, so a rolled-back data directory made a current volume look old. On a majority, that needed a restore.
- A volume that the part had moved off kept a matching token.
- A kill during the undo left an intact voter lost.
- So did a kill while the first token was being written, because its temporary file counted as another token.

A loss record that is never lifted was rejected without a trial, because one wrong boot of a majority would then need a restore.

**Cost.** A voter cannot tell a volume that was rolled back on purpose from a wrong one. It used to catch up by itself, and now waits until the operator deletes
the `generation-*` file that the error names.

**Limits.** A copy from after the voter last became ready, or from before its first start with this release, is still an undetected old disk.
So is an earlier volume with a data directory of the same age, and an abandoned volume if the clock was set back before the record was deleted.

**Tests.** `TestVotersWaitOnEarlierVolumes`, `TestVolumeIsOutdatedAfterAMoveOffIt`, `TestAbandonedVolumeIsOutdatedAfterAnEarlierCopyIsAccepted`, `TestSnapshotOfALogVolumeKeepsTheLossRecord`,
`TestVotersAcceptTheirVolumesAfterARollbackOfTheDataDirectory` and `TestLatestVolumeIsAcceptedAfterAPowerLossInAnIncrement` in `node`.
