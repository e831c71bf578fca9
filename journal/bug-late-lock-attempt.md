# A failed or duplicate etcd lock call changed what a later call had established
Area: locks

**Found by** independent model testers, with an uplink that stalled for under a second, and with no fault for the duplicates.

| How it showed | Cause | Fix |
|---|---|---|
| A timed-out `Campaign` undid a later `Proclaim`. A timed-out `Lock` removed its own retry from the queue. | Every attempt put its key with no condition, and so became the one that withdraws it. | An attempt first puts the key only if it is missing. Only a call that is still alive takes over an existing key, and only if the key is unchanged since. |
| A timed-out `Lock` freed the `Mutex` that its lease held by then. etcd does that too. | clientv3 adopts an existing key with no write, so the withdrawal could not see it. | The leader recognizes that transaction, and marks the key's attachment. A withdrawal compares the mark. |
| A duplicate with a `request-id` undid a `Proclaim`, or took a released lock again. | The ID was ignored. | A conditional request stores the grant under the ID. The same request with a false condition looks for a grant first. |
| A delayed `Unlock` could free a later hold of its lease. | It deleted the key with no condition. | It reads the token first, and deletes under that token only if the call is still alive. |
| `Observe` on a leaf reported 2 to 12 of 20 leaders. | After a change it read the current holder. | It reads the holder at the log index of the change. |

**Rejected.** The ID could name the first put, but then the retry of a timed-out call would get a lock whose key was withdrawn.
A withdrawal could spare every holder, but a call that is cancelled during an outage would then hold the lock for nobody.

**Not fixable on the server.** A client that itself repeats `Unlock` with no `request-id`, after it has locked again, sends [the same bytes as a real `Unlock`](bug-repeated-unlock.md).

**Cost.** A call with a `request-id` takes two more commits, and a resumed wait or an `Unlock` one more. `Unlock` needs a read grant, as `Lock` does.
Protocol version 2 has a new compare field and a new request flag, so the mark and the ID wait for cluster version 2.

**Tests.** `internal/state/lock/resume_test.go`, and `TestLockRequestID` in `compat`.
