# After a rollback and a second upgrade, the only holder of the older log was removed
Area: consensus

**Found by** an independent model tester. With every voter upgraded again, `wait` and `member remove` succeeded, and 0 of 5 events remained.

**Cause.** The first release cannot read history segments, so the rolled-back holder denied the gap. The others counted as complete, and asked again only after up to 10 minutes.

**Fix.** A rise of the cluster version reopens every unavailable gap before it is published. An upgraded leader refuses to remove an upgraded voter until then.
A voter at cluster version 1 also asks every 2 s, which serves the backups under `hold_cluster_version`.

**Cost.** Those questions. If a voter goes silent just as the version rises, readers of a lost gap wait for up to 10 s once more.

**Not fixed.** While the holder runs the first release, nothing shows that it has those events (`events_after_rollback`).
A backup then omits them, and the holder's removal is accepted (`removal_during_rollback`). It answers as does a voter of the first release that lost them in a snapshot.
To distrust that answer would refuse the backups of every such cluster throughout its upgrade, so we rejected that.

**Tests.** `TestRiseOfTheClusterVersionReopensTheGapsAtOnce` and `TestLogOfARolledBackVoterIsCopiedSoonAfterItsUpgrade` in `internal/replication/backfill`.
