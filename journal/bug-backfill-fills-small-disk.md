# A backfill never ended on a small disk
Area: feed

**Found by** a model developer, in a test of a repair, and reproduced on real processes. A voter with a disk of 24 MiB received 1.4 GB of a 50 MB log in 23 s and kept none of it.
Its disk filled again and again, its storage failed once, and `peerlog wait` timed out.

**Cause.** A copied history segment was committed only at 64 MiB, although live segments are limited to 1/128 of the disk. The copy failed before its first commit,
so retention had nothing to drop, and each retry began at the same entry.

**Fix.** Copied segments have the limit of live ones. Retention drops the oldest while the copy runs, and a failed copy keeps its progress. That voter now completes within 5 s, after 50 MB.

**Cost.** More files and syncs in a backfill on a disk under 8 GiB. The first step still asks for 1,024 entries whatever their size, so a node may copy, once, entries that it then drops.

**Test.** `TestCopiedHistoryIsCommittedInSegmentsThatFitTheDisk`.
