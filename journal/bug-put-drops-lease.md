# A put on a lock's key made the lock permanent
Area: locks

**Found by** an independent model tester that built a dispatch system on the Go client. A holder published its address in its lock's key and crashed,
and nobody could take the lock again.

**Cause.** A put with no lease detaches the key's lease, as in etcd, and there was no other way to update such a key.

**Fix.** A lock's key keeps its lease if the cluster chose the lease's ID. For other keys there is `KeepLease`.

**Cost.** A plain put on any other leased key still detaches its lease, because etcd's clients expect that.

**Tests.** `TestPutWithoutLeaseKeepsTheLeaseOfALockKey` and `TestKeepLeaseUpdatesAClaimOnlyWhileItExists`.
