# A lease's remaining time stood still while commits stalled
Area: locks

**Found by** independent model testers, with an expensive transaction and with delayed syncs.

**How it showed.** `LeaseTimeToLive` returned 9 for 5.6 s. Its last such reply promised the lease until 14.6 s, but the lease ended at 10.1 s.

**Cause.** `GetLease` took the cluster time of the last applied batch, plus 250 ms, for the current time. The leader's clock, which decides the expiry, runs on while nothing is applied.

**Fix.** `GetLease` adds the time since the last application, if that is longer.

**Test.** `TestRemainingTimeFallsWhileNothingIsApplied` in `internal/state/kv`.
