# `move-leader` moved after "not applied", and moved twice
Area: consensus

**Found by** two independent model testers, on real processes.

**Symptom.** With a paused target the command exited with 4, and the target took over when it resumed. A repeat with the same `--request-id` moved the leadership a second time.

**Cause.** Every failure of a handover was reported as a refusal, although a voter obeys a request to campaign at any later time in that term. The request ID was never sent.

**Fix.** Once a voter has been told to campaign, a failed handover to it has an unknown outcome for the rest of the term. A request ID is logged together with the leader and term that first receive it, and only that
leadership hands over for it. A later repeat succeeds if its goal holds, and otherwise has an unknown outcome. The Go client generates an ID if the leader chooses the target, so that its own retry is no second move.

**Cost.** A handover with an ID waits for one commit. A leader of version 1 still ignores the ID.

**Tests.** `move_leader_test.go` in the simulation, and `TestHandoverErrors`.
