# A backup from a follower omitted events during an upgrade
Area: backup

**Found by** an independent model tester. The first upgraded voter and a follower had both joined late. `backup --node` of that follower exited with 0,
and held 5 of the 55 events that the voters of the first release had.

**Cause.** A voter counts as complete while a majority [withholds its gap](bug-log-withheld-in-upgrade.md), so that the upgrade can go on.
The command took its oldest index for that of all voters, and the follower reached as far back.

**Fix.** The status has the field `backfill.withheld`, and the command does not count such a voter as complete.

That tester found that a follower with a short retention had the same effect, because a voter of the first release reports no oldest index.
A node that lacks the start of the log is now no source while no voter is upgraded, or if such a voter's log exceeds the node's retention limit by a quarter.

**Cost.** Such a backup fails until a voter with the whole log is upgraded.

**Tests.** `TestVoterWithAWithheldGapDoesNotSetTheVotersOldestIndex`, `TestFollowerNeedsTheWholeLogUntilAVoterIsUpgraded`
and `TestNodeWithLessRetentionThanAReleasedVoterIsNoEventSource` in `cmd/peerlog`.
