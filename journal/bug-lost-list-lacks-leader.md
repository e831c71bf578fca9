# A voter whose lost member list lacked the leader never stopped
Area: consensus

**Found by** an independent model tester. A forced recovery lost the removal of a voter, which then led. A voter that had applied the removal returned,
and stayed unverified. It answered nothing, but neither exited nor named a remedy.

**Cause.** A voter noticed a lost history from the leader's messages, which this one dropped, or from a copy, which it starts only if a peer's log is longer.

**Fix.** A voter without a leader also compares the reports of its peers with its own position. It stops if a peer that has a leader has applied,
at or below that position, an entry whose term only a later forced recovery can have made. As with a leader's conflict, it first waits for ten election timeouts.

**Cost.** None; the reports already had the fields.

**Test.** `TestVoterWhoseLostListLacksTheLeaderStops` in `consensus/core`.
