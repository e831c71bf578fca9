# A cancelled etcd lock call joined the queue again after a partition
Area: locks

**Found by** an independent model tester, on real processes.

**How it showed.** A client cancelled a `Lock` on a partitioned voter, and acquired and released the lock through another. After the partition the lock
was held for nobody. A `Campaign` replaced a later `Proclaim` with its old value. Version 1 did neither.

**Cause.** A waiter whose key was deleted joined again, in case a delayed attempt had withdrawn it. The voter saw the release before the cancellation.

**Fix.** Such a waiter returns the grant of its request ID, if there is one, and otherwise fails with `Aborted`. Only the caller knows whether it still waits.

**Rejected.** Joining again only after a withdrawal: the withdrawal may be that of the caller's last retry.

**Cost.** If the latest of several concurrent calls with one lease is cancelled, the others must be repeated.

**Tests.** The three `TestPartitionedWaiter` tests in `internal/state/lock`.
