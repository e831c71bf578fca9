# A watch ended as compacted while the backfill added its start
Area: clients

**Found by** a search for flaky tests. `TestWatchFromSnapshotIndexOfNewNode` failed in 46 of 3,000 runs on a busy machine.

**Cause.** The search for a log index listed the node's ranges, and then asked the log whether it had any history. If the backfill committed in between, the old ranges lacked the index, and the new answer said that nothing was left to copy.

**Fix.** Both answers come from the one list of ranges. That costs nothing.

**Test.** The same test, with `-count 3000`.
