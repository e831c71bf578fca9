# `verify` and `wait` missed the nodes beyond a relay's circuit limit
Area: operation

**Found by** a run with 1,000 nodes, in which `verify` reported 4 as unknown.

**Cause.** A client kept its stream to every node that it had asked, so it never freed a circuit.

**Fix.** While a relay refuses a circuit for a request to one node, the client closes its idle circuits to other followers and leaves.
The retry timeout of that request does not run while such a circuit is busy. With a limit of 2, `verify` covered 40 relayed leaves in 3 s.

**Cost.** Nodes beyond the limit are asked later, so under load the log index may leave their history window first.

**Test.** `TestVerifyAndWaitReachMoreLeavesThanARelayAllowsCircuits`.
