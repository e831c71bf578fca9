# Cleaning and snapshots enlarge compressible values
Area: storage

**Found by** an independent model tester, with JSON values and default settings. On nearly full voters, `retention set` took the free space from 8 MB to 0, and a later delete freed nothing.
A leaf whose keys had outgrown its disk by a few percent deleted its replica, because the new copy seemed to fit, and then could not download it.

**Cause.** The log used zstd, and value files and snapshots S2. Cleaning assumes that a pass takes no more than it frees, and a snapshot's estimate comes from the stored blocks.
A round that failed for space also never reached the step that removes emptied value files.

**Options.** These are for JSON values of 959 bytes, as the best of seven runs on a busy machine.

| Blocks | Stored bytes per value | Encode, µs per value | Decode one block, µs |
|---|---|---|---|
| S2, 8 KiB, as before | 471 | 2.4 | 5.3 |
| **zstd, 8 KiB** | 232 | 5.6 | 14 |
| zstd, 16 KiB, as in the log | 226 | 6.4 | 26 |

An estimate with S2 would have saved the leaf, but not the voters, and a snapshot would still send twice what the store holds. Following `batch_compression` fails on a node whose setting differs from the leader's.
Blocks of 16 KiB save 3% more, and double the cost of each read of an old value and of each key of an export.

**Fix.** Value files and snapshots use zstd in blocks of 8 KiB, which every release can decode. Smaller blocks can still lose much if neighbouring values are nearly equal: three equal values of 5 KB would take three times their space.
So while space is low, cleaning keeps the values of each stored block together. It also checks before every pass, and not only the first, that it copies nothing above the floor on a low disk, and it removes emptied files after a failed pass too.

**Rejected.** The design had cleaning stop after a pass that frees nothing. The oldest segments can be all live and the later ones all dead, so that would leave a voter full.

**Cost.** A read of an uncached value that is older than the log takes about 9 µs more, and cleaning and exports about 3 µs more to encode each KB. Value files and snapshots of JSON take half the bytes.

**What remains.** A snapshot packs values in key order. If only values that were written together resemble each other, it still exceeds its estimate.

**Tests.** `TestCleaningOnALowDiskTakesNoMoreThanItFrees` and `TestSnapshotOfCompressibleValuesMatchesItsEstimate`.
