# A repeated handover was refused while the first one went on
Area: consensus

**Found by** the scenario `shutdown-race` in CI. `MoveLeader` failed as not applied with "another leadership transfer is in progress", and the
leadership then moved.

**Cause.** The first guess was an automatic handover on a healthy cluster. The code excludes it: every voter had restarted less than 2 s earlier, and a
handover for slowness needs 2.4 s of samples, one for placement 30 s, and one for failing accepts 2 s. The only other caller was the client itself.
It sends a call again when its stream ends, as it does when a direct connection replaces a relayed one just after a restart. The leader refused the
second attempt because of the first. This is inferred from the code, since that run kept no node logs and the scenario did not fail again.

**Fix.** A request that the handover in progress satisfies shares its result. A request for another voter is still refused.

**Cost.** None.

**Test.** `TestRepeatedHandoverSharesTheResult` in `internal/replication/consensus/core`.
