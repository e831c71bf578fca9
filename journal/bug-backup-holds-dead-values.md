# A backup under load holds dead values, and its restore runs out of space
Area: backup

**Found by** an independent model tester at full size. While 1,000 keys were overwritten, 162 MB of data gave a backup of 1,077 MB. `restore` then failed on a volume with more than the manual asks.

**Cause.** A snapshot is a scan and the log since its start, so it had every write to a key that the scan had passed. The restore staged all of those values.

**Fix.** The export of a backup keeps the last change of each such key in memory, and writes them at the end, or whenever they reach 64 MiB.
That cannot shrink a file whose writes spread over millions of keys, or an existing one. So `restore` first reads the file's state to find the last change of each key, and stages only that.

**Rejected.** A scan at one pinned log index has no log tail, but fails once that index leaves the history window, which a long backup under load does.

**Cost.** A node takes up to 64 MiB for each backup that it sends. `restore` reads the state twice, also from an archive, and keeps about 40 bytes for each key that changed during the backup.
A pipe is read once, and then needs the space of the file. `recover` stages the whole file too, and checks that space first.

**Test.** `TestSnapshotUnderLoadNeedsLittleMoreThanTheLiveData`. In the tester's script the backup now has the size of the data.
