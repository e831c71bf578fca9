# Locks leaked their leases, starved a goroutine, and hid a loss
Area: locks

**Found by** independent model testers.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `Client.Lock` in a loop used up the lease quota. | `Unlock` only stopped the renewals. So did `Claim.Complete`. | Both revoke their lease in the background. | `TestReleaseRevokesTheLeaseThatTheClientGranted` |
| A goroutine never got a lock of a shared lease. | A release woke all local waiters, and the running one won. | The waiters of a lease form a queue. | `TestGoroutinesOfOneLeaseGetALockInOrderOfArrival` |
| `Unlock` returned nil after an outage had lost the lock. | The result of the background cleanup was reported as that of the release. | A cleanup that nobody requested yields `ErrCompareFailed`. | `TestUnlockReportsALossToAnOutage` |

**Cost.** A release takes a second write, which delays neither the caller nor the next holder. `Close` waits up to 300 ms for it.
