# The outbox overlooked an earlier epoch whose files were all gone
Area: clients

**Found by** an independent model tester, as a variant of [the missing first segment](bug-outbox-overlooks-missing-segments.md). If all files of the writes between two restarts were deleted, those writes vanished with no rejection.

**Cause.** The `confirmed` file describes only the latest epoch. The end of an earlier one was recorded only in the name of its seal, which was among the deleted files.

**Fix.** Before the first segment of an epoch, the store saves the number, nonce and last sequence of each earlier epoch with pending writes in the file `epochs`. A start treats each entry as it treats `confirmed`.
So it asks the cluster about a range with no file, and lists it unless it has applied. If the whole directory is lost while the leaf is stopped, nothing on the disk can show its writes.

**Cost.** One synced file for the first write after a start, only if earlier writes are or were pending.

**Tests.** `TestWritesOfEarlierEpochsWithNoFileAreRejected` and `TestMissingEndOfAnEarlierEpochIsRejectedWithoutItsSeal`.
