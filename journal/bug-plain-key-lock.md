# npm `etcd3`'s lock and `peerlog lock` had one holder each
Area: locks

**Found by** an independent model tester, with no fault. In etcd, the Lock service and `etcd3` do not exclude each other either.

**Cause.** `etcd3` creates the key `NAME`, empty and with a lease. peerlog's contenders are the keys `NAME/LEASE`, and neither read the other's.

**Fix.** A contender reads `NAME` in the transaction that joins the queue, and waits for it if it is older, empty and on another lease.
The leader gives `etcd3`'s exact transaction its failure branch while another lease has a contender.

| Rejected | Reason |
|---|---|
| Every holder also puts `NAME` | A lock often has the name of the key that it guards. |
| `etcd3`'s transaction also puts a contender | Lists and watches of `NAME/` would show a key that no client wrote. |

**Limits.** clientv3's `Mutex` and the Go client of version 1 run their own recipe, which does not read `NAME`. Nor can a caller whose grant starts at `NAME/`.
`Campaign` at first waited too. A second tester found that `Leader` then reported the waiting candidate, so elections ignore the key. `GetLockHolder` still names the first waiter.

**Cost.** Two listed differences from etcd. A join reads one more key, and with a grant of exactly `NAME/` it takes one refused attempt more.

**Tests.** `internal/state/lock/plain_test.go`.
