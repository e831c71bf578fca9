# A snapshot turned a committed etcd write into a timeout
Area: clients

**Found by** an independent model tester, on real processes.

**How it showed.** While a leaf downloaded a new prefix, a claim through npm's `etcd3` applied and returned `succeeded: false`. Version 1 did not.

**Cause.** [The wait for the apply](bug-etcd-reply-before-apply.md) ended once the store had not advanced for 3 s, and a snapshot advances it only
at its end. `etcd3` repeats a timed-out write with no request ID. A slow disk, or a large entry on a slow link, had the same effect.

**Fix.** The write waits throughout a snapshot, and for 2 minutes without progress while the node has an upstream. It still fails within seconds
once the node has none.

**Cost.** A write with no deadline takes as long as the snapshot.

**Tests.** `TestLeafReturnsItsEtcdWriteAfterASnapshot` and `TestSlowFollowerReturnsItsEtcdWriteAndStaysReadable`
in the simulation. `TestFollowerThatCannotApplyAnEtcdWriteFailsItAndStaysReadable` required
the timeout with syncs of 20 s, which is this bug. The second test above now requires the result under that fault, and the old one stalls the disk indefinitely.
