# A disk that was full for a moment stopped a snapshot for 15 minutes
Area: storage

**Found by** an independent model tester, on ext4. Another program filled the disk during a download, and deleted its file at once. The node then waited with 341 MB free.

**Cause.** The wait ended only on a gain of free space, and the space had returned before its first sample.

**Fix.** If a download fails with `ENOSPC` and the disk reports enough space, the node tries again after 5 s. That delay doubles each time, up to 15 minutes.

**Cost.** A disk that misreports its space causes up to eight more attempts in the life of the feed.

**Test.** `TestSnapshotResumesAfterAFullDiskThatNoSampleShows` in `feed`.
