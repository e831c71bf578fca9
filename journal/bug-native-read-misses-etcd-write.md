# A native local read missed an etcd write that its voter had answered
Area: clients

**Found by** an independent model tester, with no fault. The first release did not have it.

**Cause.** A voter may [answer an etcd write before it applies it](bug-etcd-reply-before-apply.md), and only its etcd reads waited for that write.

**Fix.** Every local read of that voter waits for it.

**Cost.** The native local reads of a lagging voter with etcd writers wait, or fail.

**Test.** `TestNativeLocalReadReflectsAnEtcdWriteOfItsVoter` in the simulation.
