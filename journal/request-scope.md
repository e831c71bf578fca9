# The request determines the scope of its ID
Area: writes

**Problem.** An etcd caller without a certificate has no identity, so its route selected the scope of its `request-id`: the leaf's own, or the one that voters and followers share.
A retry that changed its route found no outcome. A model tester's clientv3, with a leaf and the voters as endpoints, applied 111 writes twice in 70 s.
[Three searches of the other scopes](bug-retry-across-leaf-scope.md) followed, and five cases still failed on real processes:

| Case | Result |
|---|---|
| A string ID moves between two leaves | It applied twice. |
| A timed ID moves to a leaf after its eviction | It applied twice. |
| A `LeaseGrant` moves from a leaf to a voter | It granted two leases. |
| A leaf predicts the ID and payload of another caller's put, or of its revocation | That write failed with `AlreadyExists`. |

No search can be complete. The leader gets the same two requests from one client that has moved and from two callers, so some caller must be refused.

**Decision.** The ID names its scope: `put-1;scope=truck-7`. Without the suffix it is in the shared scope. Voters and followers accept every scope, and a leaf only its own.
So each retry finds the one outcome or is refused, and the refusal comes in the first test of a program instead of during a rare failover. The leader enforces it from cluster version 3.
The three searches remain only for outcomes from below that version. A cluster that has none of those has no `L` keys, and makes no lookup for each leaf.

| Option | Why it lost |
|---|---|
| A second metadata entry, `request-scope`, which was the first design | A node of version 2 drops it. Through such a follower the request would silently get the shared scope. Through such a leaf the leader could only refuse every ID, with no remedy, or guess. |
| The leaf's public key as the scope | A retry across [a change of that key](key-rotation.md) would need every former key. The name is stable, and shorter. |
| Give an ID with no suffix the leaf's scope if that leaf has version 2 | Its retry through any other node applies twice again. |
| One shared scope for all, as in version 1 | A stolen leaf reads, blocks and evicts the outcomes of others, and two trucks that run one program get each other's results. |
| A client certificate | A leaf cannot vouch for one, so its callers with a certificate cannot write. |

**The upgrade.** A leader of version 2 takes the suffix as part of the name, and stores the outcome in the leaf's scope. Version 3 keeps the suffix in the name, so it finds
those outcomes, and a program can add the suffix first. Until then a UUIDv7 with a suffix is a plain string. An ID with no suffix that a leaf forwards at version 3 still gets
an outcome from before the rise, because "not applied" would be wrong for it.

One name needs care. For a `Lock` with no lease, the listener derives the ID `lock of lease ID`, and a leaf of version 2 derives it without a suffix. The leader gives that form the leaf's scope.

A follower of version 2 derives it without a suffix too, at any cluster version, and nothing in that request names the leaf. So a retry that moved to or from such a follower took its released lock again.
The leader now stores a copy of each such outcome under the lease and the payload, with no scope. Searching the `L` keys instead would have cost one lookup for each leaf that may write the lock.

**What the upgrade assumes.** Below cluster version 3, a leaf and a leader of this release each refuse another leaf's suffix, and the leader refuses a moved `LeaseGrant` that has one. Two cases have no fix.
If the leader and the listeners all have version 2, no new code sees the request. And one ID with no suffix that arrives through two leaves is either a retry or the write of a second truck with the same program,
which version 2 promises to apply.
The same holds for the lease of a `Lock` with no lease and no suffix, because all such grants have one payload. On real processes, its retry took the released lock again in each move to or from a leaf.
A refusal would fail that write during an upgrade that must fail none. Version 2 already tells such clients to use one leaf, and the upgrade steps repeat it.

**Cost.** A program that sends `request-id` through a leaf's etcd listener must add the suffix.

**Wrong guess.** Deleting the searches seemed safe, since the manual told a leaf's clients to use no other endpoint. In a rolling upgrade on real processes, 60 of 92 writes that were retried
through a leaf, a voter and a follower then applied twice, where version 2 applied none twice. The rise alone also did that to an ID with a suffix that a voter had stored in the shared scope.

**Tests.** `TestRetryAppliesOnceWhicheverNodesItPasses` tries each form of ID with each scope and each first node. `TestEtcdRetryThroughALeafNeedsItsScope` runs whole nodes.
`moved_retry_test.go` covers cluster version 2 and the rise.
