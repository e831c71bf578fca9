# A truck did not report the uploaded writes that a restore had lost
Area: clients

**Found by** an independent model tester, together with [the same loss in a succession](bug-succession-drops-uploaded-write.md). A queued write applied after the backup, and the restored cluster lacked it. The truck listed nothing.

**Cause.** The leaf compared only its succession number, which a restore does not raise. It also knew of applied writes only through its retained segments, and a backup is usually older than their 4 MiB.

**Fix.** The progress file has the cluster ID, and the ranges of applied writes of the last 32 epochs. When the ID or the succession number changes, the leaf compares each range with its mark.
A lost write is listed with its content if a segment still has it, and otherwise by its ID alone. The range then ends at the mark, so a second recovery does not list the write again.

**Cost.** The progress file grows by about 20 bytes for each range, and is saved before each rejection that follows an applied write.
The cluster keeps 64 marks of a leaf, so the leaf cannot check an epoch that is much older. A leaf of version 3 has recorded no ranges.

**Tests.** `TestWritesThatARestoreHasLostAreRejected` and `TestLostWritesAreRejectedBeyondTheRetainedSegments`.
