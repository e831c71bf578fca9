# `wait` named a dead follower as ready
Area: operation

**Found by** an independent model tester. A follower was killed while `wait` waited for a leaf, and the command succeeded 10 s later.

**Cause.** The [final check](bug-wait-names-dead-voter.md) covered only voters.

**Fix.** It covers the named followers too. A leaf is still checked once, because trucks need not be online together.

**Cost.** It sends at least one more status request to each named follower.

**Test.** `TestWaitRechecksFollowersButNotLeaves`.

## Nodes that took turns still passed

Another model tester killed two nodes in turn every 3 s. After about 30 s, `wait` named both as ready. It doubled its limit on a pass for the sake of slow links,
also when an outage had made the pass long. A request retries through a short outage, so no check failed.

The limit is now fixed, and each pass checks a node twice in a row. A slow link delays both checks, and an outage only one.
That costs one more status request for each node. The test is `TestRecheckNeverAcceptsNodesThatTakeTurns`.

That limit first applied to the sum over all nodes, so another tester's `wait` for 50 followers with 5% packet loss never ended.
It now applies to each node (`TestRecheckOfManyFollowersEndsDespiteRetransmissions`).
