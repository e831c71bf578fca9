# `undo` wrote the value of another key
Area: backup

**Found by** an independent model tester, with no fault. A transaction put `job/42/owner` with a lease and deleted `queue/42`. After that lease had expired,
the `undo` of a wrong put of `queue/42` gave it the owner's value.

**Cause.** Any write with one delete and one leased creation counted as a claim.

**Fix.** The put must have the deleted value, and be the last event. If the deleted value is older than the log and the lease has ended, the key is `claim-unknown`.

**Left.** A transaction that has exactly the events of a claim still counts as one. The key then gets its own earlier value.

**Cost.** One hash for each earlier put of a key that the selection created.

**Test.** `TestUndoTakesNoOtherTransactionForAClaim`.
