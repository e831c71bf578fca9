# A timed-out revocation ended a lease after a later confirmed renewal
Area: locks

**Found by** reading the code. On real processes, with a follower's link to the leader stalled, it showed in 10 of 10 rounds before the fix, and in none after it.
It breaks P5, and the promise of P9 that a lease lasts for its TTL after a confirmed renewal.

**Cause.** A renewal carried no [fence](bug-late-write.md), so the leader did not learn that the client had abandoned the revocation.

**Fix.** The client remembers the last epoch that it raised while a revocation was pending, or that it read from a `.fence` file. Its renewals carry
that epoch until one succeeds. The leader logs it, and never refuses a renewal for a low epoch.

**Rejected.** Every renewal could carry the current epoch. Renewals overtake the leader's queue, so under overload each timeout would then make the leader
refuse all of that client's queued writes. A renewal changes no key, so it needs no order with the other writes.

**Cost.** A renewal with an epoch takes a log entry, and counts toward `write_fences`.

**Tests.** `TestTimedOutRevocationCannotEndARenewedLease` in the simulation, and `TestRenewalRaisesTheFenceAndIsNeverRefusedByIt`.
