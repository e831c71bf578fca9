# A lagging voter does not mark the progress of a watch as stale
Area: clients

**Found by** an independent model tester. On a voter whose syncs took 4 s, a watch with `node_only` got progress that was over 4 s old, without `IsStale`, for 17 s.
A follower with that disk set the mark after 3 s. No event is lost.

**Cause.** `Service.Watch` checks only whether the node has a leader. That covers the lag of a follower or leaf, but not that of a voter.

**Fix.** One bit meant both "old" and "offline", and `log read` takes the second for a reason to doubt a compaction. A lagging voter now sets `IsStale`,
and only a node with no leader also sets `IsOffline`. A client of protocol version 2 has one bit, so it gets no mark from a lagging voter.

**Test.** `TestProgressOfALaggingVoterIsStale` in the simulation.
