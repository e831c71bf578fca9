# The removal of the voter with the longest retention lost events

**Found by** an independent model tester. One voter had a `retention_bytes` of 128 MiB, and two had 16 MiB. Its removal succeeded without `--force`,
and the oldest event was gone. `ChangeMembers` promises to refuse a change that would lose older events.

**Cause.** The leader asked only whether the remaining voters were complete, and a voter at its own retention limit is.

**Fix.** The leader also asks the voter that is to be removed. It refuses unless a complete remaining voter reaches as far back, or has as high a retention limit.
Comparing only the oldest indexes was rejected, because logs of equal retention never begin at the same index.

**Cost.** A dead voter can delay its removal by 1 s. A move to disks that hold less of the log needs `--force` for the last large one.

**Limit.** A silent voter is not compared, because a dead voter must not block its own removal.

**Tests.** `TestGuardFindsTheVoterWithTheLongestRetention` in `internal/replication/backfill`, and `TestRemovalOfTheVoterWithTheLongestLogNeedsForce` in `internal/state/kv`.
