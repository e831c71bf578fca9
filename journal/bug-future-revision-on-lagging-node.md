# A node that lagged called a committed revision a future one
Area: clients

**Found by** an independent model tester. With a follower among its endpoints, clientv3's STM failed with "future revision" in 12 to 26% of its calls.
STM reads once on any node, and then serializably at that revision on the next. etcd has the same error, in 0.5% of the calls.

**Cause.** A local read compared its past index only with the node's own. The Go client's `AtIndex` with `Local` or `MaxStaleness` did the same.

**Fix.** Such a read waits until the node has the index, or a read barrier shows that the cluster has not. Then it runs again.
A voter that lags passes a read of one key to another voter. Watches, hashes and `Compact` already asked the leader.

**Cost.** The error for a real future revision takes a round trip to the leader. A node that is cut off answers `Unavailable` or `ErrBehind` after 3 s.

**Test.** `TestSerializableReadAtARevisionWaitsForALaggingNode` in the simulation.
