# Leases ignored a lost grant and a removal
Area: locks

**Found by** an independent model tester. A member renewed a lock and deleted keys outside its grant, and its leases outlived it.

**Cause.** Renewal and revocation checked only the owner.

**Fix.** Both need the write grant for every key, and a removal ends a client's or leaf's leases. See [leases](leases.md#grants).

**Cost.** About 3 µs for each renewal by a narrow member. A removal visits every lease, in steps.

**Tests.** `TestLeaseWithKeyOutsideTheGrantCannotBeRenewedOrRevoked` and `TestRemovalEndsTheLeasesOfTheMember`.

**Through a follower.** Another tester revoked a lease through a follower, which deleted a key outside that follower's grant. The check of the keys covers the forwarding node
as well as the caller. No Go test covers that revocation; the tester's reproduction passes on real processes.
