# A lagging voter does not mark the progress of a watch as stale

**Found by** an independent model tester. On a voter whose syncs took 4 s, a watch with `node_only` got progress that was over 4 s old, without `IsStale`, for 17 s.
A follower with that disk set the mark after 3 s. No event is lost.

**Cause.** `Service.Watch` checks only whether the node has a leader. That covers the lag of a follower or leaf, but not that of a voter.

**Not fixed.** With `isLagging` in that condition, the test below passes. But `log read` takes the mark to mean that the node is offline,
and can then fail instead of reporting a compacted range. That effect was not tested, so the change was left out.

**Test.** `TestProgressOfALaggingVoterIsStale` in the simulation is expected to fail.
