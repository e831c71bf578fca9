# A read by time skipped events during a backfill
Area: clients

**Found by** an independent model tester. On a follower that had just returned by a snapshot, `log read --since` printed 1 of 11 events and exited 0.

**Cause.** The search for the start time stopped at the last index of the pending gap, and relied on the watch to fail there. The watch waited for the
backfill instead, and started at that index.

**Fix.** If the start may lie in a pending gap, the node answers that it is unavailable. The client tries again, or on another node.

**Cost.** Such a read can fail on a node that is still copying the log.

**Test.** `TestTimeSearchDoesNotEndInAPendingGap` in `internal/state/watch`.
