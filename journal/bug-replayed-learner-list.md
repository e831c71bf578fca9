# A returning voter kept losing a healthy leader
Area: consensus

**Found by** an independent model tester, on real processes.

**Symptom.** A voter failed 3% of its readiness probes on a healthy, idle cluster, until the next election.

**Cause.** It replayed a member list in which its leader was still a learner, and took that for the leader's removal. It then ignored that term's heartbeats as signs of life.

**Fix.** Only a list that takes the vote from the leader expires it. That costs nothing.

**Test.** `core/testdata/replayed_learner_list.txt`.
