# Locks: etcd's keys, with a safe withdrawal

## Problem

Locks must be fair, exclude clientv3's `Mutex`, never be granted on a dead lease, and survive a retry after a leader change or a lost
connection. A lock queue inside the leader would be faster to wake, but `Mutex` could not see it, and it would need its own
replication. So a contender is the key `NAME/LEASE`, and the lock is a recipe on transactions and watches.

## What the recipe changes

**Withdrawal.** etcd's recipe deletes the key when a wait is cancelled. With automatic retries that is unsafe: the server notices the
old attempt's dead connection late, and deletes the key after the retry has returned the lock. The options:

| Option | Flaw |
|---|---|
| Never withdraw | A cancelled waiter blocks the queue for as long as its session's lease lives |
| Withdraw unless the key is first in the queue | Safe, but the old attempt removes a retry that is still waiting, and a lone attempt cancelled just as it wins keeps the lock |
| Every attempt puts the key; withdraw only if the mod index is unchanged | Unsafe if a delayed old attempt arrives after the retry, because its put is then the latest |

The code combines the last two. Every attempt puts the key. A withdrawal requires an unchanged mod index and, unless its put created
the key, that the key is not first. `TestLateWithdrawalKeepsGrantedLock` runs both orders. The price is one log index for each retry.

**Dead leases.** A waiter watches its own key besides its predecessor's, so it fails as soon as its lease ends. The grant is one
linearizable read that checks both that the key still has its token and that no older key exists.

## Cost

An uncontended lock is one write. A release wakes one waiter, which then scans the queue's keys, so a queue of n waiters costs O(n)
for each grant.
