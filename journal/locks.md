# Locks: etcd's keys, with a safe withdrawal
Area: locks

Replaced later: the scan of the queue, by [fewer-round-trips](fewer-round-trips.md).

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

For etcd calls the code combines the last two. Every attempt puts the key. A withdrawal requires an unchanged mod index and, unless its put created
the key, that the key is not first. `TestLateWithdrawalKeepsGrantedLock` runs both orders. The price is one log index for each retry.

**Dead leases.** A waiter watches its own key besides its predecessor's, so it fails as soon as its lease ends. The grant is one
linearizable read that checks both that the key still has its token and that no older key exists.

## Cost

An uncontended lock is one write. A release wakes one waiter, which at first scanned the queue's keys, so a queue of n waiters cost O(n)
for each grant. [fewer-round-trips.md](fewer-round-trips.md) has the index that replaced the scan.

## One holder, and never none for ever

A reading of the data path and a dispatch application found five wrong answers with one cause: the recipe has several steps, and the
handle or the error described only the last one. A wait that was "not applied" stayed queued. `Unlock` cancelled its own context and
reported a release. Two processes on one lease shared a token. SIGTERM was taken for the caller's cancellation. A holder did not
notice the deletion of its key. The random tests missed them because every contender revoked its lease after any error, which hides a
leftover key, and because no checker read the queue after a failure.

An attempt now runs on a goroutine of its client or node, and knows its key as absent, queued or unknown. The call returns at its
deadline; the goroutine goes on withdrawing. Only "absent" is reported as not applied.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A second Go handle on one lease | Delete the key and join the end of the queue. That is three commits, and works on nodes of version 1. | Keeping a waiter's position, with the mod index as the owner: a released client does not check it, and would share the token. A delete in the `Else` branch of the join saves a commit, but a delayed join would delete a later attempt's key. |
| An exact deadline and a known outcome | Leave the queue shortly before the deadline | Withdrawing at the deadline makes every timeout an unknown outcome. My first version applied the margin to the whole call, and so gave up a free lock that it would have got in time. |
| When `Unlock` closes `Done` | Before the request | After the answer, the cause is known, but [two handles were valid at once](bug-done-after-release.md). |
| A delayed etcd attempt withdraws its own retry | The retry fails, and can be repeated. At first it joined again, which [was a bug](bug-cancelled-lock-rejoins.md). | The delayed attempt cannot tell a live retry from a dead node's key. If it never withdrew, a cancelled retry would block the lock. |
| An etcd put with an unknown outcome | Leave the key, and report "unknown" | The key may be that of a retry that has returned the lock. A named request ID would settle it, but would store 24 hours of state for each lock. |
| A plain put on a lock's key | It keeps the lease, if the cluster chose the lease's ID | With any ID, the differential test against etcd failed at once, on the key `a/1` with the lease 1. |

**The holder's watch is not free.** 256 goroutines that each lock and unlock an own name on one lease, for 3 s, against
`peerlog dev --voters 3 --followers 2`, on 32 cores with a load average near 100 from other jobs, alternately:

| Client | Locks per second |
|---|---|
| Released, with no watch | 17,405, 16,786, 13,150 |
| A watch from the grant on | 9,747, 10,416, 8,082 |
| A watch that opens after 10 ms, from the grant's index | 14,083, 10,352, 12,147 |

A lock that is held for longer still pays for one stream. Opening the watch only at the first `Done` or `Err` would save that too, but
the first `Err` after a loss would be nil.

**The checks fail on the old code.** With only the tests added to it, six of six scripted tests in `lock_outcome_test.go` failed, and
`go test ./internal/testkit/simulation -run Seeds -seed-count 30` reported `lock-outcome` in 4 seeds.
