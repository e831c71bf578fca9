# A voter that the quorum needed stayed on a source with a hung disk
Area: consensus

**Found by** an independent model tester, with a FUSE file system under real processes. The leader and the returning voter were healthy, and acknowledged no write until the third voter's disk recovered.

**Cause.** A child leaves a stale upstream. But nothing committed, so the source never became stale, and its heartbeats kept the subscription alive.

**Fix.** A voter moves to any other source, the leader included, after four heartbeats and 2 s with no data from one that is ahead.
My first version acted only on a stale source, and the second only on one that had announced a backlog. Both passed the first case, and failed the test below.

**Cost.** A voter whose own disk stalls may change its source needlessly. It prefers a source that does not lead, so a long copy tries the hung one again every few seconds.

**Test.** `TestCopyLeavesASourceWithAHungDisk` in the simulation.
