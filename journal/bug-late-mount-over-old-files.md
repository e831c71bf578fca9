# A late mount still made a repair delete an intact volume
Area: storage

**Found by** an independent model tester, in four forms that got past the [first fix](bug-late-mount.md).

- With old files or a `.keep` below the bare mount point, every voter deleted its log, and an acknowledged value was in no file.
- After a power loss, the copy from `incoming/` resumed on the bare mount point, and the voters acknowledged writes there.
- A follower deleted its log volume, with events that only it had.
- A voter that stopped just after its move to `damaged/` finished the repair without the volume, and later deleted the unsalvaged log.

**Cause.** The first fix guessed from empty directories whether a volume was missing. After a wrong guess, the volume did not match the
rest of the replica, and the repair in progress deleted it as its own failed replacement.

**Fix.** A node of any role records each volume in its data directory, and puts a label on the volume. It changes no replica file while
a recorded volume is absent, or while a volume has another label. A repair discards only volumes that it has moved aside or that
are recorded. Names that begin with a dot no longer count as files of a log or a state.

**Cost.** An operator who gives up a volume without copying its files must delete its record. The error names the file.

**Limit.** Nothing identifies a volume that this release has never used. If it is mounted late over old files, a repair begins, and
the operator must move the state back (`unrecorded_late_volume`). Refusing every mismatch of log and state was considered and not tried:
a log that has lost its end looks the same, and must still be repaired.

**Tests.** `TestVoterWaitsForARecordedVolumeDespiteOldFiles`, `TestOpeningChecksTheRecordedVolumeBeforeItResumesAnInstall`,
`TestRepairKeepsAVolumeThatWasMountedAfterItBegan` and `TestPlaceholderFileIsNoLog` in `node`.
