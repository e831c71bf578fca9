# SIGTERM sent a node's etcd lock waiters to the back of the queue
Area: locks

**Found by** an independent model review of the data path, with a failing test. After a graceful restart a later waiter got the lock first. After
SIGKILL the order held.

**Cause.** The server's own cancellation was taken for the caller's, which withdraws the key.

**Fix.** A shutdown leaves the key in the queue.

**Cost.** A caller that does not retry stays queued until its lease ends.

**Tests.** `TestStoppedRunnerLeavesTheWaiterInTheQueue` and `TestEtcdLockWaiterKeepsItsPositionAcrossFailover`.
