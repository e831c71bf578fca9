# The growth of a sole voter waited for a follower that nobody could reach
Area: consensus

**Found by** repeating a new test of consumers across a succession. `recover --add-voters` failed in 8 of 40 runs, and left the only voter retired.

**Cause.** The survey asks the voters before the followers. If an entry committed in between, a follower seemed to have the newest log, and became the source.
A follower with no listed address is reached through the voters' directory, which had ended with the voter's retirement.

**Fix.** While the voter with the newest log has a leader, every voter takes part, and so no follower is a source. That costs nothing.

**Tests.** `TestFollowerThatAnswersLaterIsNoSourceOfAWorkingCluster`, and `TestReadersPassASuccessionThatLosesNoWrite`, which found it.
