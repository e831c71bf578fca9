# An interrupted grant overtook a later revocation
Area: writes

**Found by** an independent model tester. A proxy delayed `member update app --write t/`, which was then interrupted. `member
update app --clear write` succeeded with "updated 0", and the grant applied after it.

**Cause.** A command that finds nothing to change sent no write, so the leader never learned the raised fence epoch. `member add
--file` and `undo` also decide from a read whether to write.

**Fix.** These commands first call `Client.FenceAbandonedWrites`, which sends a write that only records the epoch.

**Cost.** They take one more round trip during the hour after an unknown outcome. The client has one more method.

**Test.** `TestCommandsThatChangeNothingFenceAnInterruptedWrite`.
