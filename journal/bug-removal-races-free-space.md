# Retention deleted log for a file that had just been removed
Area: storage

**Found by** `TestRepairOnANearlyFullDiskKeepsTheWholeLog`, which failed in 9 of 40 runs on a busy machine.

**Cause.** The free space is the file system's plus the segments that await removal. A removal that ended between those two reads counted in neither,
so retention dropped the oldest segment to make room that was already there. A voter's log above the floor was not affected.

**Fix.** The segments are read before and after the file system, and the larger sum counts. The test then failed in none of 80 runs.
