# An abandoned revocation ended a lease after a later renewal
Area: locks

**Found by** an independent model tester, at 128 kbit/s behind a put of 100 KB. The lease's key was deleted after two confirmed renewals,
and `Lease.Err` stayed nil for another 15 s.

**Cause.** The Go client [repeated a late renewal](bug-renewal-behind-own-traffic.md) with its own code, which left out the fence that a node adds.

**Fix.** Clients and nodes both renew through `Spare.SubmitRenewal`.

**Cost.** The client counts the TTL from the first attempt instead of the repetition, which is at least 200 ms later.

**Test.** `TestRepeatedRenewalExcludesAnAbandonedRevocation` in the simulation.
