# No lock is granted after a succession while a lost holder may act
Area: locks

## The problem

A succession keeps each lease of the surviving state for its whole TTL. It cannot keep a lock that only the lost writes have granted. On real processes, a client held a lock
with a TTL of an hour, its `Err` was still nil, and `peerlog lock` got the same lock at once from the successor. Reading the code for that case showed three more.

| Case | Cause |
|---|---|
| A lock of the surviving state passed on early. | Its holder's first renewal ended the lease. The refusal may never reach that holder, who then relies on the rest of the TTL. |
| A waiter's old lease could take a lock. | The lease cannot be renewed, so the lock ended before the TTL that the caller expected. |
| A waiter of clientv3 could conclude that it holds the lock. | It searches a predecessor below its own token, and the succession raises every token. |

## What no rule can do

Take two histories with one surviving state. In one the lost writes are empty, and in the other they grant a lock with any TTL up to 100 years. The successor has the same input in both.
So it either never grants a lock again, or it needs a bound from outside the lost writes.

| Bound | Verdict |
|---|---|
| A limit on the TTL of every lock | It is exact, but refuses TTLs that etcd and version 2 accept. A limit that suits them all would also be the length of each outage. |
| The longest TTL of any live lease | A lock that nobody holds at the end of the surviving log leaves no trace. A route on a lease of 24 hours stops all locks for a day. |
| A flag that `recover` requires | The operator of a disaster rarely knows the TTLs of all programs, and the log does. |
| **The longest TTL that a lock has ever had, and at least `--lock-ttl`, by default a minute** | Chosen. It misses only a TTL above a minute whose first use is in the lost writes, or was under a leader of version 2 and has left no contender or claim. The command asks about that. |

## The rule

- A write *takes a lock* if it claims a job, or puts a leased key that one of its compares covers or that is a contender's. Every recipe does one of these. Other leased puts are not affected.
- The leader records the longest TTL of such a write in one system key. That is two lookups of system keys and one of the lease for each lock.
- A succession that may lose writes grants a lease of that TTL with no key, the *embargo*. While it lives, the leader refuses those writes, and `Lock` retries each second.
  As a lease it follows the cluster clock, survives leader changes and a second succession, and an admin can revoke it. That matters, because the recorded TTL never falls.
- After any succession, a renewal of an old lease fails without ending it, and such a lease takes no lock. The etcd listener refuses the search of a waiter with an old token as compacted.

`peerlog restore` has no embargo. It makes a separate cluster, which no old client can reach without a new configuration.

**Cost.** Waiters do not keep their order during the embargo. A program that records processed messages by creating leased keys takes locks in this sense, so its TTL counts, and it is refused meanwhile.

**On real processes,** with a TTL of 12 s and `--lock-ttl=1ms`, holders and waiters of clientv3's `Mutex` and `Election` and of `peerlog lock` ran across a recovery that lost half of their locks.
Each old waiter failed, the last old holder ended 6 s after the recovery, and the first new one began after 12 s.

**Tests.** `lock_embargo_test.go` in `internal/state/kv`, and `TestLockOfTheLostWritesIsNotGrantedAgain`.
