# A backup missed acknowledged member changes and leases
Area: backup

**Found by** an independent model tester. A follower that was cut off gave a backup with a removed key and without a granted lease.

**Cause.** The source waited for a log index, which neither change raised.

**Fix.** The source gets a read index from the leader and waits until it has applied that Raft index. For a source of protocol
version 1, the command first makes a linearizable read through it. A cut-off source now fails the backup, unless `--local` is given.

**Tests.** `TestBackupWaitsForEntriesThatRaiseNoLogIndex` and `TestBackupHasEveryAcknowledgedRevocationAndLease`.
