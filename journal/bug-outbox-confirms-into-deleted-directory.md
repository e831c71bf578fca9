# An idle leaf confirmed queued writes after its directory was gone
Area: clients

**Found by** an independent model tester. After the deletion of an offline leaf's data directory, five writes were confirmed and lost.

**Cause.** The outbox wrote to its open segment, and lacked the check that [the log](bug-deleted-data-directory.md) makes at each sync. An idle leaf has no periodic check.

**Fix.** Each append checks the segment's path before it assigns positions, and again after its sync. If the data directory is gone, the leaf stops as after any storage failure.
If only `outbox/` is gone, the store creates it again, and lists the lost writes as rejected. An append after the store has closed is refused too; it had used a closed file.

**Cost.** Two `stat` calls for each queueing call.

**Tests.** `TestWritesOfADeletedDirectoryAreRejected`, `TestWriteIsNotConfirmedIfItsSegmentIsDeletedDuringItsSync` and `TestAppendAfterCloseIsRefused`.
