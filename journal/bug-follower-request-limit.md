# A follower refused etcd writes within the voters' limit
Area: writes

**Found by** an independent model tester, who set `max_request_bytes` on the voters only, as documented.

**Cause.** A node that forwards a write applied its own limit, which was the default.

**Fix.** A follower with no setting accepts gRPC requests up to the highest configurable limit, and reports the leader's refusal as etcd does.

The JSON gateway and a leaf at first kept their own limit. A second fix raised it to what fitted `receive_bytes`, which was 3.2 MB on a default leaf.
That still refused larger writes, and with `max_request_bytes` set on the leaf, a write of 8 MiB ended its connection each time.
Now they leave the limit to the leader too, and `receive_bytes` is large enough on every node for the largest request that it accepts.

**Cost.** A default leaf receives one request at a time on each gRPC connection, instead of two. Its `receive_bytes` is 26.2 MB instead of 10 MB.
With 16 clients that put 3.1 MB each at once, its peak memory was 168 MB instead of 152 MB, in one run each.

**Tests.** `TestFollowerLeavesTheRequestLimitToTheLeader` in the simulation, and `TestFollowerAndLeafLeaveTheJSONRequestLimitToTheLeader` and
`TestLeafServesTheLargestValue` in `internal/server/etcdapi`.
