# A learner blocked the upgrade

**Found by** an independent model tester. A leader of the first release accepted a new voter during the upgrade. The upgraded leader would neither promote nor
remove it, so the runbook's `wait` never returned, and said only that it was a learner.

**Cause.** Voter changes wait for cluster version 2, which signs them. The one exception was the removal of an old voter.

**Fix.** A learner can be removed too, and `wait` names both remedies. The promotion still waits for the version, so the runbook's loop stops until the
operator removes the learner or upgrades the remaining voters.

**Test.** `TestLearnerCanBeRemovedDuringAnUpgrade` in `internal/state/kv`.
