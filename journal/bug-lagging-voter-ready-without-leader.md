# A lagging voter was ready for a moment when it began a catch-up
Area: consensus

**Found by** an independent model tester's history checker. `/readyz` returned 200 for about 0.2 s on a voter that was 10 s behind.

**Cause.** A voter stays ready for its first second without a leader, and that case skipped the check of its lag. A voter that begins a catch-up knows no leader.

**Fix.** In that second the voter keeps the lag that it had when it last knew a leader.

**Cost.** A voter that caught up just before an election is ready only after that election.

**Test.** `TestLaggingVoterIsNotReadyWhileItKnowsNoLeader` in `simulation`.
