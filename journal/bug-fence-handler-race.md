# A timed-out etcd write applied after the next call of the same connection
Area: writes

**Found by** an independent model tester, who stalled a follower's and a leaf's link to the leader. A timed-out put overwrote the put that followed it at once,
and a timed-out `Unlock` of clientv3's `Mutex` freed the session's next hold.

**Cause.** The first call's handler raised the [fence](bug-late-write.md) when it woke. gRPC's reader cancels the context of a reset stream before it reads
the next call, but nothing orders the two handlers. The second one could send its write through a tunnel with the old epoch.

**Fix.** The service lists the contexts of its pending forwarded writes. Before each write or renewal it scans them, and raises the fence if one has ended.
That covers the leader's own listener, leases and the Lock and Election services, which all use the forwarder. The join of a lock outlives its call by design,
and has [its own condition](bug-late-join.md). The context of a JSON call now also reports the end of its HTTP request without delay.

| Rejected | Reason |
|---|---|
| `context.AfterFunc` | It runs on a new goroutine, so it has the same race. |
| A scan for every write, however many are pending | Its cost is quadratic. |
| A new epoch for every write | The leader logs each epoch, and refuses every write that is overtaken. |

**Cost.** A write checks up to 128 contexts. With more pending writes, new ones share a scan, and wait for it for 0.5 µs per pending write plus the timer's delay.

| Late writes on real processes | Before | After |
|---|---|---|
| Put | 3 of 40 | 0 of 40 |
| Put, with `GOMAXPROCS=1` | 16 of 40 | 0 of 40 |
| Unlock | 4 of 40 | 0 of 40 |
| JSON put on a paused node | 12 of 200 | 1 of 900 |

**Open.** An HTTP/1 client ends a call by closing its connection, and nothing orders two connections. A node can thus get the next put first (`late_json_put`).
The request [names no client](bug-late-etcd-calls.md), so the node cannot tell that from two clients.

**Tests.** `TestFenceIsRaisedBeforeTheCancelledHandlerRuns`, `TestFenceScansAreNotQuadratic` and `TestGatewayCallEndsSynchronouslyWithItsHTTPRequest`.
