# Two kinds of new volume did not count as empty
Area: storage

**Found by** an independent model tester.

- With volumes at `replica` and `replica/log`, an empty replacement for the first waited forever, because the files of the nested one counted as its own.
- A repair failed forever at a new volume's immutable `aquota.user`, and a founder with that file or a `.keep` on a volume exited.

**Cause.** Four functions had their own definitions of an empty volume.

**Fix.** They share one list of names, which no repair moves. A nested mount is not data of its parent, and a part that an empty `replica` volume lacks starts a repair.

**Tests.** `TestEmptyReplicaVolumeAroundALogVolumeIsANewDisk` and `TestRepairLeavesTheQuotaFileOfAVolume` in `node`.
