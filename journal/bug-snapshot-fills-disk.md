# A snapshot filled a disk that was mostly old log
Area: storage

**Found by** an independent model tester. A node whose disk limits its log returned to a snapshot of more than a tenth of that disk. It then waited 15 minutes for
space, or stayed out across restarts, although most of the disk was log that it could drop.

**Cause.** Retention freed only its usual tenth, while the feed waited for room for the whole rest of the snapshot. The import also wrote until the disk was full,
and took the released reserve too, so cleaning could not copy the live values of even one segment.

**Fix.** Retention counts the rest of the snapshot as used space, if the snapshot then fits. An import stops short of the working space while old log is due.

**Cost.** Such a node drops its oldest log earlier in the transfer, and the transfer can pause until it has.

**Limit.** The fix does not free a disk that an earlier version has filled in this way (`TestKnownIssueFullDiskWithoutReserve`). A replay had [the same bug](bug-replay-fills-disk.md).

**Test.** `TestOldLogMakesRoomForASnapshot` in `store`.
