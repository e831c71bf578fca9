# A lock that was "not applied" stayed in the queue
Area: locks

**Found by** an independent model review of the data path, with a failing test. The key of a failed or cancelled `Lock` reached the front, and held
the lock for nobody while its lease was renewed.

**Cause.** The error described only the last step of the recipe, and the result of the withdrawal was discarded.

**Fix.** An attempt knows its key as absent, queued or unknown, and goes on withdrawing after the call returns. Only absent counts as not applied. See
[locks](locks.md#one-holder-and-never-none-for-ever).

**Cost.** A wait ends shortly before its deadline, or with an unknown outcome.

**Tests.** `TestWaitCancelledWithoutQuorumIsWithdrawnLater`, `TestEtcdWaiterWithoutLeaderIsWithdrawnAfterThePartition` and
`TestRepeatedLockThatFailsLeavesNoContender`.
