# `recover` chose the wrong voters to declare lost
Area: consensus

**Found by** an independent model tester, with real processes.

**How it showed.** After a power loss, one of seven voters reached no other. The command retired the cluster for a successor of all seven, and waited for ever.
In another run it declared nothing and waited for ever, because the dead voter's demotion was logged and not committed.

**Cause.** It declared every voter that any other awaited, and the isolated one awaited the other six. It took the voters from the end of the log, while quorums follow the applied list.
Nothing checked that a successor's voters could reach each other.

**Fix.** Each voter reports its applied list, and tries to connect to the others. The command keeps the largest set of voters that neither await nor fail to reach each other, and declares the rest.
If that set is too small, it waits for a connected voter that still copies, which loses less than a succession. A voter with another applied list gets the names that it awaits.
Before a retirement, one voter must reach all others, and one must reach the source and the history holders.

**Cost.** A cut path adds 3 s to each of the two checks. Nodes of version 3 cannot be asked, so only their awaited voters count.

**Tests.** `TestDeclarationNamesOnlyTheVoterThatIsCutOff`, `TestDeclarationNamesAVoterWhoseDemotionIsUncommitted`, `TestDeclarationWaitsForACopyingVoterThatItNeeds`,
`TestSuccessorNeedsOneVoterThatReachesAllOthers`, `TestRecoverRetiresNoVotersThatCannotReachEachOther`.
