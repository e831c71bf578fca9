# `recover --members-from` made a removed key a voter again
Area: consensus

**Found by** an independent model tester.

**How it showed.** A voter that a relay knew to be removed became a founding voter, and served later writes.

**Cause.** The command joined the voters of the chosen list with those of the newest log, and kept each that answered. It also took every node's role from that node's own report,
so a removed follower could be the source, and a demoted voter that still ran as a voter was no history holder.

**Fix.** If the chosen list is the newer one, it decides each voter's entry. A key that it lacks counts as absent, and newer writes on that node are a stated loss.
Only a follower of the successor, whatever role it reports, can be a source or a holder besides the voters.

**Tests.** `TestProposalOmitsKeysThatANewerListHasRevoked`, `TestDemotedVoterThatRunsAsAVoterIsAHistoryHolder`.
