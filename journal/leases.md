# Leases: reads, restores and grants
Area: locks

## A read sees one state

`GetLease` and `ListLeases` scanned the system key space, which has no history, so each page showed a later state. A job that moved
between two keys in one transaction was listed under both or neither. No checker read leases. The new `lease-read` check failed
`chaos --size small --scenario leases-and-locks --seed 1` on the old code, with 7 violations in the run. In 30 seeds of the simulation
it never did: a scan takes no simulated time. So the store has its own test, which applies a batch after every key of a scan.

| Option | Why not |
|---|---|
| Hold the apply lock during the scan | A list of a million leases would stop all writes |
| Repeat the scan until nothing changed | It never ends on a busy cluster, where every renewal is a change |
| Give system keys history | Every write has session or request ID changes, so the write path would pay for a rare read |
| **Scan, then replay the log entries that were applied meanwhile** | Chosen. The write path does nothing for it. |

The other reads of the system space take one key, or run in the evaluator, whose overlay hides concurrent changes.

## A restored lease is never renewed

A restore deleted the keys of locks and kept their leases. The old leader's renewals succeeded, so two processes led.

| Option | Flaw |
|---|---|
| Keep the keys and the leases, as etcd does | A lock that was released after the backup returns, held for nobody, and its old token is valid again |
| End only the leases that have a lock's key | This was my first plan. A lease that won an election after the backup has no such key in it, and its holder still leads. |
| End every lease | Deletes keys whose lease is only an expiry time, and that nobody will put again |
| **End the leases of locks; end any other at its first renewal** | Chosen |

One system key holds the cluster time of the restore. A lease's last renewal is its deadline minus its TTL, so its record does not
change. On the old code, `chaos --size small --scenario backup-restore --seed 1` reported three `restore-lease` violations.

## Grants

A renewal keeps keys and a revocation deletes them, so both need the write grant for all of them. The attachments are sorted, so the
check seeks once for each granted prefix in use, and once more. Members that may write every key skip it.
`go test ./internal/state/kv -run xxx -bench NarrowGrant -count 3`, on a loaded machine:

| Keys on the lease | Microseconds for each renewal |
|---|---|
| 0, with no check | 2.8, 2.8, 2.9 |
| 1 | 6.0, 5.4, 6.2 |
| 10,000 | 6.7, 6.1, 5.4 |

A removal ends the member's leases. An index by owner would add a key to every grant, and would lack the leases of version 1. So the
leader visits all leases, 256 in each step, and logs its position. The first step is in the batch of the removal.

The leases of a removed voter or follower stay. A node owns the leases of its loopback etcd callers, who renew through other nodes or
use a lease only as an expiry time, so replacing a voter would have deleted their keys early. For the same reason such a caller may use
any voter's or follower's lease whose keys its node may write.
