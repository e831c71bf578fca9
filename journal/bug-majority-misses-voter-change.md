# A healthy majority elected nobody after a missed voter change
Area: consensus

**Found by** two independent model testers, on real processes and with injected messages.

**Symptom.** One voter was down during a replacement. After the next failure, four healthy voters of seven acknowledged nothing for 43 s, until the others returned.
A promoted learner that had the longest log, and had not applied its promotion, blocked elections in the same way.

**Cause.** Only the new voter could win, and the lagging one refused its key. A voter copied committed entries only while some peer reported a leader.

**Fix.** The previous voters sign each new list, so that a lagging voter admits the new keys. A voter with no leader copies from any voter that has applied more.

**Cost.** Each voter change logs the link of the one before, which needs cluster version 2. A voter does not vote while it copies.

**Tests.** `TestMajorityElectsLeaderWhenOneVoterMissedReplacement`, which fails with the patch `no-leaderless-copy`, and `core/testdata/promoted_learner.txt`.

**On real processes.** Frozen disks on two of three voters delayed the commit of a promotion, while a proxy let the next entry reach only the learner.
The learner was killed before the commit, and the leader after it. With an `election_timeout` of 3 s, the first release had no leader 46 s after the learner's restart.
It needed 3 s if every voter had that entry. With the fix the learner won, and a write succeeded after 16 s.
