# A restore kept an adopted lock on a small lease
Area: consensus

**Found by** an independent model tester. The key of a clientv3 `Mutex` on a small chosen lease ID got a value, and still blocked the lock after a restore.

**Cause.** The record of an adoption replaced the attachment's mark that the key had joined a queue. The restore then took the key for possible data.

**Fix.** A fourth value of the attachment records both. It exists only at cluster version 2, and costs nothing else.

**Test.** The case "join, then adopt" of `TestRestoreDeletesTheKeyOfASmallLeaseOnlyIfItJoinedAQueue` in `kv`.
