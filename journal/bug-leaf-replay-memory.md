# A returning leaf ran the voters out of memory
Area: feed

**Found by** an independent model tester.

**How it showed.** A leaf missed 2,400 writes of a 1.5 MB value that compresses well. On its return its upstream grew to 4.4 GiB. With
1 GiB for each voter, all three died in turn as the leaf moved on.

**Cause.** The sender reads 1 MiB of compressed entries at a time. The filter kept all of them, each with its decompressed blocks, until it had
finished the last, so evicting them from its cache freed nothing.

**Fix.** The filter drops its reference to each entry as it takes it. Backfill and backups use the same filter.

That alone was not enough. Each value still left two copies as garbage, about 1.8 GB/s, and filled the cache. The upstream's heap ran at the
collector's goal of 650 MB, ballast included, and the case could still fail. A value of 64 KiB or more is now decompressed
straight into the message's buffer, which is reused. The upstream's peak grew by 13 MiB instead of 331 MiB, with no collection.

**Cost.** The senders of several leaves each decompress such a value, where they shared one copy.

**Tests.** `TestReplayKeepsNoDecompressedValuesOfEarlierEntries` and `TestReplayOfLargeValuesReusesItsBuffer`.
