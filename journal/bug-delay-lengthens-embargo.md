# One delayed job made `recover` refuse every lock and claim for the whole delay
Area: locks

**Found by** two independent model testers. After a succession, a job that was delayed by 30 days gave "no lock or claim is granted for another 719h59m".

**Cause.** The search for the longest TTL counted each lease with a claim record, and a delay has one. A put of the delayed key with a compare and its lease also recorded the delay as the TTL of a lock.

**Fix.** Both pass through `raiseLockTTL`, which skips a lease that only measures a delay.

**Cost.** None.

**Test.** `TestDelayDoesNotLengthenTheEmbargo`.
