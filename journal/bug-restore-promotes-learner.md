# A restore turned a learner into a voter
Area: backup

**Found by** an independent model tester. With seven voters and a learner that had never started, the restored cluster needed five
votes, and stopped when one site was down. A relay without addresses made every backup unrestorable with the old members.

**Cause.** A restore built its list as `init` does, which clears the learner flag and requires addresses of each relay.

**Fix.** A learner stays one, gets no data and is no seed. A relay without addresses stays a member and is no seed.

**Test.** `TestRestoreKeepsALearnerAndARelayWithoutAddresses`, which also starts the learner and waits for its promotion.
