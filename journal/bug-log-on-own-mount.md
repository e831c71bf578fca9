# With the log on its own mount, retention and the disk guard measured the wrong disk
Area: storage

**Found by** an independent model tester. When the state's disk became 92% full, every voter cut its log from 66 to 12 MiB on a mount of 1,000 MiB, which lost events.
With a log mount below `retention_bytes`, overwrites filled that mount on every voter, and writes stopped.

**Cause.** `Store.GetDiskSpace` read only the file system of the state directory, and counted the log as part of it.

**Fix.** If the log's directory has another device or size, it is measured separately. Retention and the segment size follow the log's file system, and cleaning
follows that of the state. Each has its own working space, and the disk guard uses the smaller headroom.

**Cost.** Each measurement takes two more system calls.

**Limit.** The metrics `peerlog_disk_free_bytes` and `peerlog_disk_size_bytes` describe only the file system of `data_dir`.

**Test.** `TestRetentionMeasuresTheFileSystemOfTheLog`.
