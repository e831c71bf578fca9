# A backup by an older command lost the state that it did not know
Area: backup

**Found by** an independent model tester. `backup` and `restore` of version 2 ran against a cluster of version 3, and both succeeded. The restored cluster lacked the delayed and retried jobs.

**Cause.** The command labels the file with its own format version, whatever the state in it is. So the older `restore` accepted the file, and released a delay as if it were a lock.

**Fix.** A node refuses the snapshot, the events and the log to a connection whose version is below the cluster version. The error names both versions.

**Cost.** A scheduled backup must use the new command once the cluster version has risen. A follower that still runs the older release cannot refuse.

**Test.** `TestOlderCommandGetsNoBackup`.
