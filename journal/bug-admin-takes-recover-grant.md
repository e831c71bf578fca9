# Any admin could give itself the recover grant
Area: operation

**Found by** an independent model tester. The key of a backup job gave itself the grant, took it from the offline key, and replaced a healthy cluster.

**Cause.** Every member change needed only `admin`.

**Fix.** While a member has the grant, a change that gives it, or that alters or removes a holder, needs a holder. The check is part of `Authorize`, so the leader repeats it if the list changes before the evaluation.
A holder that is no admin may make a change that concerns only holders, because nobody could replace it otherwise. It can already sign a successor with any members. A holder's own `key rotate` still works.

**Cost.** A cluster that loses its last such key cannot name another, and needs a restore with other members. An admin can still add and remove voters.

**Test.** `TestOnlyAHolderChangesTheHoldersOfTheRecoverGrant`.
