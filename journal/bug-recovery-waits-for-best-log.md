# Recovery waited for ever for a best log that could not win
Area: consensus

**Found by** an independent model tester, on whole nodes in the simulation.

**Symptom.** After a power loss, six healthy voters accepted no write for 2 minutes, because the seventh had the longest log and a hung disk, or reached too few voters.

**Cause.** Every voter deferred to the best report, with no timeout.

**Fix.** A recovery is an ordinary election with a larger quorum, so it has no coordinator. A voter with a better log delays the others by at most 6 s.

Since a recovery [needs every voter](unanimous-recovery.md), a voter with a hung disk holds it up again, but the status names it, and a declaration ends the wait.

**Cost.** None beyond that of [the quorum rule](recovery.md#one-quorum-rule).

**Tests.** `TestRebootedVotersElectLeaderWhenLongestLogHasHungDisk` and `TestRebootedVotersElectLeaderWhenOneIsPartlyCutOff`, which fail with the patch `defer-to-best-log`.
