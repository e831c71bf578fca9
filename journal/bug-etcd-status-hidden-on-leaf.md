# etcd's `Status` reported an error on a healthy leaf
Area: clients

**Found by** an independent model tester. Without TLS, `etcdctl endpoint status` said that the key had no grant to see the leaf. No release had it.

**Cause.** Such a caller has the zero key, which the status treated as that of a stranger.

**Fix.** It gets the status that the node's own key gets. That costs nothing.

**Test.** `TestEtcdCallerWithoutTLSSeesTheStatusOfItsLeaf` in the simulation.
