# Late etcd calls are legal histories
Area: clients

**Problem.** Five known issues showed an etcd call that took effect after its client had moved on: a put through a stalled follower, a JSON put on a stalled connection,
an `Unlock` and a `Lock` whose node did not see the client leave, and a repeated `Unlock`.

**Finding.** An operation with no response may take effect at any later time, so these histories are linearizable. In the cases of `Unlock` and `Lock`, the first call was even still open.
etcd 3.4.16 behaved as peerlog does for a put, an `Unlock` and a `Lock` that were delayed before the node, and for a repeated `Unlock`.

| Option | Why it lost |
|---|---|
| An absolute deadline that the leader checks | It covers only the delay after the first node. `grpc-timeout` is relative, these JSON calls have none, and the cluster's clock stops without a leader. It closes no case. |
| A key of its own for each hold | It does stop the repeated `Unlock`, which an earlier entry wrongly called impossible. But that call is a new request that was executed correctly, and the key would differ from etcd's with no fault. |

**Decision.** The manual describes them beside the remedy: repeat a call with its `request-id` until it has a result.
`TestRequestIDPreventsTheEffectOfALateEtcdCall` delays each of the three calls before and after its node. It shows the late effect without an ID, and none with one.
