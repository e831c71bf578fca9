# A delayed etcd `Lock` took a released lock for nobody
Area: consensus

**Found by** an independent model tester. A follower's uplink stalled for 1.5 s, and the follower stopped meanwhile. The client had repeated its `Lock`
through a voter, and unlocked. The first call's join then arrived, and its key blocked the lock for as long as the lease lived.

**Cause.** The join's only condition was that the key is missing, which holds again after the release. Only the stopped node would have withdrawn the key.

**Fix.** The join also requires that the key was not deleted after the node's log index at the start of the call. The leader keeps an upper bound on that
deletion in a fixed hash table, and starts it at the first index of its leadership. A call that is still alive repeats a refused join with the newer index.

**Rejected.** One counter in the lease: a lease that releases other locks all the time would starve a join. A logged record for each release: it needs an expiry and a quota.

**Limits.** It needs cluster version 2. A request that is delayed before it reaches a node is a new call, as in etcd.

**Cost.** A new compare field in protocol version 2, and 512 KiB on the leader. A join takes one more commit if its node lags behind such a deletion,
behind one that shares its bucket, or behind the start of the leadership.

**Tests.** `TestDelayedJoinOfAStoppedNodeDoesNotTakeAReleasedLock` and `TestLiveCallJoinsThroughANodeThatLags` in `internal/state/lock`.
