# A low state disk stopped all cleaning of a log on its own file system
Area: storage

**Found by** an independent model tester, and caused by [the fix for a full state disk](bug-full-state-disk.md). Another file left 5 MiB on one voter's state disk
while clients overwrote 3 MiB of keys. The voter's log passed its retention and filled its own volume, and the voter went offline. No acknowledged write was lost.

**Cause.** Without its working space, the store released nothing if the live values of the whole log exceeded a quarter of the free space.
Those values were all in the newest entries, so the pass that retention required would have copied none of them.

**Fix.** In that state the store counts the values that this pass would copy, and runs it if they take at most half of the space that a checkpoint leaves free.

**Cost.** The count walks the index, in each round in which retention is due and the working space is missing. If the values do not fit, the log still exceeds its retention.

**Test.** `TestRetentionContinuesOnALowStateDiskIfTheDueValuesFit`. The first case was also rerun on real mounts, where the voter now stays healthy.
