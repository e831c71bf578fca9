# A truck shared its request IDs with every etcd caller
Area: writes

**Found by** an independent model tester, on real processes with no fault.

**How it showed.** A truck and a dispatcher that used one `request-id` for `LeaseGrant` got one lease, and the truck's revocation deleted the
dispatcher's keys. Two trucks both won one claim, and a truck could block any ID that it could predict.

**Cause.** Every etcd caller without a certificate had the zero scope, also if an untrusted leaf had forwarded it.

**Fix.** From cluster version 2 on, such a caller on a leaf has the scope of the leaf's key. An outcome that version 1 stored in the shared
scope is still found. Voters and followers keep the shared scope: they may vouch for any key anyway, and a retry must be able to move between them.

**Cost.** A retry that moves from a leaf to another node [does not get its first result](bug-retry-across-leaf-scope.md). A leaf's named write takes one more lookup.

**Tests.** `TestLoopbackCallersOfALeafHaveTheirOwnScope` and `TestNameThatALeafUsedAtVersion1StillAppliesOnce` in `internal/state/kv`.
