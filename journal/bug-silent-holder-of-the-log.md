# A backup omitted the events that only a stopped voter held
Area: storage

**Found by** an independent model tester, from the code. On real processes, two voters had returned by snapshots under the first release, and were upgraded
while the third was down. `backup` exited 0 with 0 of 20 events, and the removal of the third voter was accepted.

**Cause.** A silent voter counted as a holder only if it had once answered as one. The removal guard also counted every voter of protocol version 1 as complete,
although such a voter may lack the log.

**Fix.** A silent voter that has never denied a gap withholds it at cluster version 1. So it does at version 2, while no voter that answers is complete.
The guard counts a voter of version 1 only while the leader is complete.

A second tester then lost 20 of 20 events in two ways. A leader with `hold_cluster_version`, the only holder, accepted its own removal; voters of version 1 now count only
if the leader remains, so such a leader must first hand over. Consecutive removals passed on a count of the holders that was up to 2 s old; a node with a withheld gap
is now incomplete from each member change until it has counted again.

That tester found two more. Old voters that held only the end of a gap counted as a majority of holders, so only those whose log reaches back furthest count now.
And a first version exempted the log from before a restore, which a founder with a new disk lacks like any other.

**Cost.** While such a voter is down, a backup with events is refused, `wait` fails for the voters with the gap, and its removal needs `--force`.
`backup --local` still saves what there is.

**Tests.** `TestGapIsWithheldWhileItsOnlyHolderHasNeverAnswered`, `TestVoterThatHasDeniedAGapDoesNotWithholdItWhileSilent` and
`TestGuardDoesNotCountAReleasedVoterWhileAMinorityHoldsTheLog` in `internal/replication/backfill`, and there
`TestGuardDoesNotCountReleasedVotersForTheRemovalOfTheLeader` and `TestRemovalOfAHolderEndsTheCompletenessAtOnce`,
and `TestVoterWithOnlyTheEndOfAGapIsNoHolder`.
