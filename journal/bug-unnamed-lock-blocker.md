# A lock waited behind an ordinary leased key in silence
Area: locks

**Found by** an independent model tester. `peerlog lock truck/9` waited behind `truck/9/online`.

**Cause.** As in etcd, every older leased key under a lock's name counts as a contender.

**Fix.** A waiter names the key that blocks it. The rule stays, because clientv3's `Mutex` depends on it.

**Cost.** None.

**Test.** `TestLockNamesItsBlockerAndKeepLeaseKeepsIt`.
