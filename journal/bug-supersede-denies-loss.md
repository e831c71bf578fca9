# `recover --supersede` said that no write was lost
Area: consensus

**Found by** an independent model tester.

**How it showed.** A key of the superseded successor was missing, and its lock was granted again while the holder's command ran.

**Cause.** The loss was derived from the kept cluster alone, which had a leader and so had all of its own writes. The lock embargo depends on that loss.

**Fix.** A plan that supersedes a successor may lose writes. The proposal names that successor, and sets the embargo.

**Cost.** No lock is granted for at least a minute afterwards.

**Test.** `TestSupersessionStatesALossAndSetsTheEmbargo`.
