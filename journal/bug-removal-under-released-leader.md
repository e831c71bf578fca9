# A leader of the first release accepted the removal of the only voter with the older log
Area: storage

**Found by** an independent model tester. The removal succeeded, and 0 of 20 events remained.

**Cause.** That leader has no removal guard. It also refused `--force`, which needs protocol version 2.

**Fix.** At cluster version 1, `member remove` makes the check itself. A remaining voter's log must reach as far back as the removed one's,
which a watch shows for an old voter. Of the remaining upgraded voters, if there are any, one must be complete
and have the current member list, because a voter with an empty disk has no gap yet. `--force` skips the check, and is not sent to such a leader.

At first the check was skipped while an upgraded voter led. A second model tester moved the leadership to an old voter during the command, and lost all 20 events
(`TestChangeMembersProtectsTheOlderLogAtClusterVersion1`).

**Cost.** At cluster version 1, a silent voter delays a removal by 2 s. The removal of a silent voter needs `--force` if no other has shown the whole log.

The check is now [in the Go client](bug-client-removal-unchecked.md), and allows for [an etcd Compact](bug-compact-hides-only-holder.md).

**Not fixed.** The first release's command and Go client make no such check, and no new code is on their path (`removal_by_first_release`).

**Test.** `TestRemovalUnderAReleasedLeaderKeepsTheOlderLog` covers the decision. The control of the case above runs it against the first release.
