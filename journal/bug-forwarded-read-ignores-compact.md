# A lagging voter served an etcd read at a compacted revision
Area: clients

**Found by** an independent model tester's history checker, on a voter that was catching up after a power loss. The value was right, but etcd refuses such a read.

**Cause.** A lagging voter forwards point reads, and the flag that makes a read honour `Compact` is not on the wire.

**Fix.** A read at a revision is forwarded only if it is serializable, and the voter has not reached that revision.

**Cost.** Any other read at a revision waits for the lagging voter.

**Test.** `TestLaggingVoterForwardsNoLinearizableReadAtARevision`.
