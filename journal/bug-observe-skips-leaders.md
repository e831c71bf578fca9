# `Observe` skipped leaders across a snapshot install
Area: locks

**Found by** an independent model tester, who changed an unrelated prefix of a leaf under load. An open `Observe` stream omitted leaders with no error,
while every watch had every event.

**Cause.** `Observe` continued at the current leader after any compaction error, and a snapshot install gave it two. Its watch did not wait for the backfill,
as that of a lock's waiter does not. And it read the next leader at a past log index, while the install had ended the history window.

**Fix.** Its watches wait for the backfill. If the read fails, it finds the next leader in the log, from the previous leader's create index on.
Each half is needed.

**Left.** If the log lacks those events for good, the stream continues at the current leader.

**Cost.** If the backfill has not delivered the next revision within 5 s, the stream ends with `Unavailable`, as a watch does.

**Test.** `TestObserveReportsEveryLeaderAcrossAChangeOfPrefixes` in the simulation.
