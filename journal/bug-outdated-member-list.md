# A node with an outdated member list never returned
Area: consensus

**Found by** three independent model testers, on real processes and in the simulation.

**Symptom.** A follower, leaf or relay that was off while every voter was replaced dialed only the removed voters, even with current seeds. The last founder did the same after it lost its disk, and advised a restore.

**Cause.** Seeds were used and trusted only until a node had a member list, and a founder took its list from `members_file`.

**Fix.** The previous voters sign each new voter list. A node whose known voters do not answer fetches these links from a seed or any surviving member, and admits the voters that they prove. See [voter-links.md](voter-links.md).

**Cost.** Links need cluster version 2, and the cluster keeps the last 128.

**Tests.** `TestNodeCatchesUpAfterEveryVoterWasReplaced`, `TestLastFounderRejoinsWithEmptyDisk` and `TestMembersWithFoundingSeedsReturnThroughARelay` in the simulation.
