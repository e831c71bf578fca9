# A failed sync went unreported
Area: storage

**Found by** the scenario `disk-failure` in CI. It fails the next sync of the leader's disk, and the leader reported nothing for 15 s.

**Cause.** Only the log and the store latched a failed sync. The peer cache, the backfill's history writer and the paced removal of a file went on
without their file, so a failure that one of them met first was never reported. No acknowledged write depended on those files.

**Fix.** The disk monitor, which sees every sync in the data directory, records a sync that fails with `EIO`. The node treats it like any other
storage failure: it reports the error and reopens its storage.

**Cost.** One such failure now takes the node out for about a second, and a leader hands over.

**Test.** `TestFailedSyncOutsideTheLogIsReportedAndHeals` in `internal/node`.
