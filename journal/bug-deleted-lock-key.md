# A holder did not notice the deletion of its lock's key
Area: locks

**Found by** an independent model tester. `peerlog lock` ran on beside the next holder, and exited with 0.

**Cause.** Only the end of the lease ended a lock.

**Fix.** The holder watches its key, and a deletion ends the lock with `ErrLockLost`.

**Cost.** One stream for each lock that is held for over 10 ms. Short locks fell from 13,000-17,000/s to 10,000-14,000/s on a busy machine. See
[locks](locks.md#one-holder-and-never-none-for-ever).

**Tests.** `TestLockReportsTheDeletionOfItsKey` and `TestLostLockStopsTheProcessGroup`.
