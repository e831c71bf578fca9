# Voter changes counted voters with stalled storage
Area: consensus

**Found by** four independent model testers, on real processes.

**Symptom.** `member remove` was accepted although a remaining voter's disk was hung or full, and a learner whose syncs took 6 s was promoted. All writes then stopped, and the change could not be undone.

**Cause.** The check counted every voter that answered heartbeats, which need no disk.

**Fix.** A heartbeat response says whether the sender's current or last write has taken 0.9 s. A learner says so until it has written an entry in time. The leader also marks a voter
that lacks an entry and has acknowledged nothing for 0.9 s. Marked voters count toward no new quorum. The refusal is retryable, so a short stall only delays the command.
While the log is idle, the leader logs an empty entry so that a marked voter can show that it has recovered.

**Rejected.** The existing flag for an unhealthy voter is set after 150 ms, and is clear between the slow syncs of an idle learner.

**Cost.** A promotion takes up to 0.3 s longer. A disk that fails while the cluster is idle is noticed only at its next write.

**Tests.** `TestRemovalCountsNoVoterWithStalledStorage` and `TestLearnerWithSlowDiskIsNotPromoted` in the simulation, and `TestVoterThatAcknowledgesNothingIsStalled` in `core`.
