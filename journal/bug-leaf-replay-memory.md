# A returning leaf ran the voters out of memory

**Found by** an independent model tester.

**How it showed.** A leaf missed 2,400 writes of a 1.5 MB value that compresses well. On its return its upstream grew to 4.4 GiB. With
1 GiB for each voter, all three died in turn as the leaf moved on.

**Cause.** The sender reads 1 MiB of compressed entries at a time. The filter kept all of them, each with its decompressed blocks, until it had
finished the last, so evicting them from its cache freed nothing.

**Fix.** The filter drops its reference to each entry as it takes it. Backfill and backups use the same filter. It costs nothing.

**Test.** `TestReplayKeepsNoDecompressedValuesOfEarlierEntries`.
