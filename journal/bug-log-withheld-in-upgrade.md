# During an upgrade, a log that only old voters held was taken for lost
Area: storage

**Found by** an independent model tester. Voters were upgraded one at a time onto empty disks. Each `peerlog wait` succeeded, the removal of the last old
voter was accepted, and 0 of 20 events remained. With no lost disk, `backup` exited 0 with 5 of 20 events after an upgraded voter had returned by a snapshot.

**Cause.** A voter of protocol version 1 cannot send its log, and its answer counted as "I lack it". The gap was marked as unavailable, so that readers
would not wait, and everything else then took the node for complete.

**Fix.** The node asks such a voter, with a watch of one index, whether it holds the gap. While one does, the node supplies no events to a backup and is not
complete for a removal. `wait` fails once the holders are no majority, and names them.

Treating every old voter as a holder was rejected: after a restore all voters have the same gap, and the upgrade would stop halfway. Failing `wait` for
any holder was rejected too, since it would stop the upgrade at a voter that had only joined late.

**Cost.** One question every 2 s to each old voter, while a gap is withheld. A backup with events can be refused until a holder is upgraded.

**Tests.** `TestGapThatOnlyReleasedVotersHoldIsNotTakenForLost` and `TestGapThatReleasedVotersLackDoesNotBlockTheUpgrade` in `internal/replication/backfill`.
