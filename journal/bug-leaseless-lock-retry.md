# An etcd Lock with no lease could not be retried after 60 s
Area: locks

**Found by** an independent model tester, on real processes.

**How it showed.** The retry of a timed-out `Lock` with a `request-id` got `requested lease not found` on a free lock.
A slightly earlier retry got a lock that expired within seconds.

**Cause.** The ID names the grant of the call's lease, so the retry used the first call's lease with whatever TTL remained.

**Fix.** Unless the ID already has a lock grant, the call renews that lease, or grants it again under the same lease ID.

**Cost.** One renewal for each such call.

**Test.** `TestRetryOfAnEtcdLockWithoutALeaseGetsAWholeTTL` in the simulation.
