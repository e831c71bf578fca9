# `/v1/complete` keeps the lease of each finished job
Area: locks

This bug is open. Its fix was undone.

**Found by** an independent model reviewer. 200 completed jobs left 200 leases, each for its whole TTL. At 222 jobs a second, a TTL of an hour would fill a node's share.

**Cause.** Only the Go client revokes the lease that a claim has granted. A completion over HTTP or by the command has only the guard, and cannot tell that lease from a shared one.

**The attempt.** The record of a claim said whether it had granted its lease, and the completion moved that lease's deadline to the present.
An independent model tester showed that this broke a worker which names the lease of its last claim in the next one, as the manual allows. That claim succeeded before the next expiry, and its job returned to the queue 0.5 s later.

| Option | Why not |
|---|---|
| Revoke the lease in the completion | Such a worker then gets 404 each time, and it works with version 3. |
| A short grace period, with the full deadline again once a key attaches | A worker that waits longer for its next job still loses a lease before its TTL. |

The leak is bounded by the TTL, and a lease that ends early is worse. A fix needs a way for the caller to say that it is done with the lease.
