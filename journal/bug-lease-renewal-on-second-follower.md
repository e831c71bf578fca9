# A lease could not be renewed through another follower
Area: locks

**Found by** an independent model tester. An etcd client without TLS got "permission denied" from a second follower with the same grants.

**Cause.** The first node owned the lease.

**Fix.** Such a caller may use any voter's or follower's lease whose keys its node may write. See [leases](leases.md#grants).

**Cost.** Those callers are not isolated from each other, and a removed node's leases stay.

**Tests.** `TestLoopbackCallerRenewsThroughAnyFollower` and `TestEtcdLeaseIsRenewedThroughASecondFollower`.

**The list of leases.** For the same reason, a follower that may not write every key listed no lease that was granted through a voter, and refused `LeaseTimeToLive` for it.
Both use the new rule of ownership. The second test covers `LeaseTimeToLive`. No Go test covers that list; the tester's reproduction of it passes on real processes.
