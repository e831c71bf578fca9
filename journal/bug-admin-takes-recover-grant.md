# Any admin could give itself the recover grant
Area: operation

**Found by** an independent model tester. The key of a backup job gave itself the grant, took it from the offline key, and replaced a healthy cluster.

**Cause.** Every member change needed only `admin`.

**Fix.** While a member has the grant, a change that gives it, or that alters or removes a holder, needs a holder. A holder that is no admin may only give up its own grant, because nobody could replace it otherwise. A holder's own `key rotate` still works.

**The first fix was wrong twice,** as an independent model tester showed. Its check ran before the lookup of the request ID, so the retry of the change that named the first holder was reported as not applied.
It also let a holder make any change to holders, and so make itself an admin. The check now runs in the evaluation.

**Cost.** A cluster that loses its last such key cannot name another, and needs a restore with other members. An admin can still add and remove voters.

**Test.** `TestOnlyAHolderChangesTheHoldersOfTheRecoverGrant`.
