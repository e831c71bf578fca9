# Two new refusals of `recover` gave wrong advice
Area: consensus

**Found by** an independent model tester, who checked the fixes that had added them.

**It advised erasing the only voter.** Just after an interrupted growth, a follower still reported a leader for 3 s, so the retired voter seemed to be stranded beside a working cluster.
A cancellation and that advice now need a majority of the voters to report a leader. A cancellation also asks first, and `--from` no longer makes one.

**It reported a loss of events that a follower supplied.** The check compared Raft indexes, and a follower lacks the entries of the first election, which hold no write.
Entries before or after a holder's log now count only if the other node has log indexes there.

**Tests.** `TestRetiredVoterIsNamedForErasureOnlyBesideAWorkingMajority`, `TestEntriesWithoutWritesAreNoLossOfEvents`.
