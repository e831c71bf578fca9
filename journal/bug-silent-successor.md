# A handover to a paused successor stopped writes for 1.2 s
Area: consensus

**Found by** an independent model tester, on real processes.

**Cause.** The leader chose its successor once, and refused writes until the deadline of 0.9 s. A stopping leader's voters then waited for an election timeout too.

**Fix.** If no operator named the successor, and it has been silent for an election timeout, the leader chooses another. That costs nothing.

**Test.** `TestHandoverReplacesASilentSuccessor`.
