# A voter did not copy back the log that a full disk had cost it
Area: storage

**Found by** an independent model tester. Another program filled a voter's disk for 8 s, and the voter freed its log. With the disk free again it reported a
complete backfill, and served reads and backups without the events. The same on each voter in turn lost them all.

**Cause.** The backfill slept until the log changed, and a grown retention limit was no such change. The flag that stops it from copying what retention has
dropped was never cleared.

**Fix.** When the limit has grown by a quarter, the store clears the flag and wakes the backfill. The limit moves with the free space all the time, so reacting
to any growth would copy and drop the same entries repeatedly.

**Cost.** None. While the disk is still full, that voter has only its shorter log.

**Test.** `TestLogThatAFullDiskDroppedIsCopiedAgain` in `internal/storage/store`.
