# In four cases a repair still deleted the whole damaged log
Area: storage

**Found by** independent model testers, and listed as limits of [the salvage](bug-repair-loses-intact-log.md). At cluster version 1, one damaged byte cost the only voter with the older log all of it.
On a disk of 128 MiB without room for the snapshot, 7 of 80 events remained.

**Cause.** The salvage ran only on a voter at cluster version 2. A snapshot that did not fit, or a disk that stayed full for 30 s, deleted all of `damaged/`.

**Fix.** Voters and followers salvage at either version. A node that needs space deletes the damaged state, and then one log segment at a time, oldest first, as retention does.
It keeps a log whose own file system has space. On that disk of 128 MiB, all 80 events remain.

A recovery by the first release records no term boundary. At version 1, a log that contradicts the snapshot's last entry is therefore still dropped whole.

**Failed attempt.** Deleting only until the snapshot fits could stall a repair: after a failed write, the feed waits up to 15 minutes for a gain of 4 MiB. The node now continues while the feed waits.

**Cost.** A repaired follower reads its old log once. Freeing space takes 50 ms for each segment, or a second during the salvage.

**Limits.** If such a lost history ends before the snapshot, the node keeps it until a backfill contradicts it, as [an undamaged node does](bug-lost-history-at-version-1.md).
A [later fix](bug-repair-of-leaf-log.md) covers leaves.

**Tests.** `TestSalvageAtVersion1KeepsALogUnlessItContradictsTheSnapshot` in `store`; `TestSnapshotThatDoesNotFitCostsOnlyTheOldestSegmentsOfTheDamagedLog` and
`TestLongFullDiskCostsOnlyTheOldestSegmentsOfTheDamagedLog` in `node`; `TestStoppedNodeGivesTheIntactEventsOfItsDamagedLog` in `cmd/peerlog`, which repairs a follower.
