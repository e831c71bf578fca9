# A follower refused etcd writes within the voters' limit

**Found by** an independent model tester, who set `max_request_bytes` on the voters only, as documented.

**Cause.** A node that forwards a write applied its own limit, which was the default.

**Fix.** A follower with no setting accepts gRPC requests up to the highest configurable limit, and reports the leader's refusal as etcd does.

The JSON gateway and a leaf at first kept their own limit. They now leave it to the leader too, up to the size that fits the node's memory
for requests: 3.2% of `memory_bytes`, which is 3.2 MB on a default leaf. A larger request could end the connections of ordinary clients.

**Cost.** A default leaf receives one request at a time on each gRPC connection, instead of two.

**Tests.** `TestFollowerLeavesTheRequestLimitToTheLeader` in the simulation, and `TestFollowerAndLeafLeaveTheJSONRequestLimitToTheLeader` in `internal/server/etcdapi`.
