# A revocation applied twice between a leaf and a voter
Area: feed

**Found by** two independent model testers. A `LeaseRevoke` was repeated with its request ID through the other kind of node. It ended a new lease with the same chosen ID, and deleted its keys.

**Cause.** The checks across the two scopes covered only transactions.

**Fix.** They cover revocations too. A revocation names no key, so the leader looks in the scope of every leaf whose callers have used request IDs.

**Cost.** One lookup for each such leaf, for a revocation with a request ID and no TLS.

**Open.** A `Lock` with no lease begins with a `LeaseGrant`, which two honest callers may send with one ID. So its retry takes the lock on a second lease (`lease_grant_from_leaf`).

A leaf can also grant a lease with a chosen ID and revoke it, which blocks the revocation of a later lease with that ID and the same request ID.
Those are the requests of the bug above, so the leader must refuse. It is a variant of [`write_blocked_by_leaf`](bug-retry-across-leaf-scope.md).

**Test.** `TestRevocationThatMovesBetweenALeafAndAVoterAppliesOnce`.
