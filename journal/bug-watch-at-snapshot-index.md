# A new node refused a watch from its current revision
Area: clients

**Found by** an independent model tester. `Election.Observe` on a new or restored node failed as compacted, with a revision that did not exist yet.

**Cause.** A snapshot has the state of its index, and not that index's events.

**Fix.** The node copies the entry of its snapshot's index, and the watch waits for it. See [backfill](backfill.md).

**Cost.** One more entry is copied after a snapshot.

**Tests.** `TestWatchFromSnapshotIndexOfNewNode` and `TestNewFollowerAndLeafCopyOnlyTheEventOfTheirSnapshot`.
