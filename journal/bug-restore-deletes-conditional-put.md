# A restore took a conditional put for a lock
Area: backup

**Found by** an independent model tester. At cluster version 2, "if the version is 0, put, else get" wrote `truck/7` on the lease 7. A restore deleted the keys of that lease.

**Cause.** Any transaction with such a compare and an else branch counted as the join of a queue. The Go client of the first release joins with neither,
so by the code its lock on a small lease survived a restore.

**Fix.** A join is a transaction that also reads the oldest or newest key of the queue. clientv3's `Campaign` does not, and is a conditional put with a compare of the create index.
That form [gets no mark](bug-restore-deletes-unmarked-keys.md), so its value is kept and its token is replaced.

**Cost.** After a restore, a clientv3 election with a chosen small lease ID waits until that lease ends.

**Test.** `TestRestoreDeletesTheKeyOfASmallLeaseOnlyIfItJoinedAQueue`.
