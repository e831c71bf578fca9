# A repeated etcd `Unlock` frees its lease's later hold
Area: locks

**Open.** The case is `repeated_unlock`. etcd behaves the same.

**Found by** an independent model tester: `Lock`, `Unlock`, `Lock` with the same lease, and then the first `Unlock` again, with no `request-id`.

**Cause.** An `Unlock` has only a key, and both holds have the key `NAME/LEASE`. So the repetition has the same bytes as the release of the second hold.
A client that sends `Lock`, `Unlock`, `Lock`, `Unlock` and means both releases gives the nodes the same messages, and its last call must free the lock. No rule can serve both.

**Attempt.** A prototype gave each hold after an `Unlock` its own key, `NAME/LEASE/NUMBER/LEASE`. The case then passed. But the first release documents
that a contender is `NAME/LEASE`, and a program that derives that key broke on its second hold: it did not find its key, and its `Unlock`
succeeded and left the lock held. That needs no fault, so it is worse than the bug, and the prototype was dropped.

| Other option | Why it fails |
|---|---|
| Return an alias that has the token | etcd's API promises that the returned key exists, and callers guard their writes with it. |
| Put a second key for the hold beside `NAME/LEASE` | A delete of either key leaves the lock held, and lists show two contenders for one. |
| Tell the holds apart by connection or metadata | Clients echo nothing from `Lock` but the key, and may unlock through any node. |

**What is covered.** A `request-id` makes the repetition a replay, and a new lease for each hold gives it another key.
An `Unlock` that is delayed after it has reached a node [frees no later hold](bug-late-unlock.md).
