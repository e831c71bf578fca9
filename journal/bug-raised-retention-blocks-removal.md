# Raising the retention blocked the removal of a dead voter
Area: storage

**Found by** an independent model tester. Three voters had compacted their logs, one died, and the others restarted with a larger `retention_bytes`.
The removal of the dead voter, every backup with events, and `wait` were then refused.

**Cause.** Since [an earlier fix](bug-short-retention-hides-holder.md), a peer with a shorter retention does not show that the oldest entries are gone.
A restarted voter had also forgotten that it had dropped them itself, so both survivors took the dead voter for their only holder.

**Fix.** A voter records in an empty file that retention has dropped its oldest entries, and its inventory says so. Such a voter waits for no silent peer
if at least half of the voters have dropped theirs, because no majority then keeps those entries. A voter that never held them still waits.

**Cost.** One file, and one flag in a message of version 2. A voter that has dropped nothing since its upgrade has no such file, and still waits.

**Tests.** `TestRaisedRetentionWaitsForNoSilentVoterIfMostHaveDroppedTheLog` and `TestRaisedRetentionOfOneVoterDoesNotHideASilentHolder` in `backfill`.
