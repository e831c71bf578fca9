# A timed-out etcd Lock deleted the key of a waiting Election
Area: locks

**Found by** an independent model tester, on real processes.

**How it showed.** With no fault, two clientv3 sessions led one election, after a `Lock` with the lease of one had timed out.

**Cause.** The `Lock` resumed the key that the `Election` had created, and withdrew it. Only a key that clientv3 had [adopted](bug-late-lock-attempt.md)
was protected. clientv3 does not check its key after the wait.

**Fix.** The leader also marks a key that clientv3's transaction creates. That needs cluster version 2.

**Cost.** One more lookup and one more small system write for each such key.

**Test.** `TestFailedAttemptKeepsTheKeyThatAnElectionHasCreated` in `internal/state/lock`.
