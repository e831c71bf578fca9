# A follower refused etcd writes within the voters' limit

**Found by** an independent model tester, who set `max_request_bytes` on the voters only, as documented.

**Cause.** A node that forwards a write applied its own limit, which was the default.

**Fix.** A follower with no setting accepts gRPC requests up to the highest configurable limit, and reports the leader's refusal as etcd does.

**Not fixed.** A leaf and the JSON gateway keep their own limit, and refuse with an explicit error. Both reserve memory by that limit, and
a leaf's 10 MB for requests could then end the connections of ordinary clients.

**Test.** `TestFollowerLeavesTheRequestLimitToTheLeader` in the simulation.
