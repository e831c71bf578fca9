# A follower left a fast source for one that it had measured as slow
Area: feed

**Found by** `TestBacklogLeavesASourceWithASlowPath`, which missed its limit of 6 s in 12 of 1,280 runs.

**Cause.** A source's rate is recorded only once it has stopped growing. Until then it counted as 0, so any source with less load looked better,
even one that had just delivered a twentieth of that rate.

**Fix.** The rate of the last window counts too, and a measured source is not preferred before the first window has ended.
With the first half alone, 1 of 960 runs still took 5.9 s. With both, the slowest of 1,440 took under 3.5 s.

**Cost.** A move to an idle source that was measured in the last 10 s can wait 250 ms.

**Test.** `TestBacklogDoesNotReturnToAnIdleSourceThatWasSlower`. The limit of the first test is unchanged.
