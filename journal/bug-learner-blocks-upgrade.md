# A learner blocked the upgrade
Area: consensus

**Found by** an independent model tester. A leader of the first release accepted a new voter during the upgrade. The upgraded leader would neither promote nor
remove it, so the runbook's `wait` never returned, and said only that it was a learner.

**Cause.** Voter changes wait for cluster version 2, which signs them. The one exception was the removal of an old voter.

**Fix.** A learner can be removed too. That alone left the runbook's loop stopped, so an upgraded leader now also promotes a learner at cluster version 1,
as the old leader would have. While the version rises, the promotion waits so that it gets a link.

**Cost.** That promotion has no link, like every voter change at version 1.

**Tests.** `TestLearnerCanBeRemovedDuringAnUpgrade` and `TestLearnerIsPromotedDuringAnUpgradeUnlessTheVersionIsRising` in `internal/state/kv`.
