# `recover` took a node that was adopting a succession for an absent one
Area: consensus

**Found by** a test, on an overloaded machine.

**How it showed.** `recover --from --as-voter` said that no voter had answered, although the only voter was running.

**Cause.** The survey's own handshake gave the voter a succession. The voter restarts its transport to adopt one, and the survey's second round, 3 s later, fell into that restart.

**Fix.** The survey waits up to a minute for each node that it has seen in another succession, unless that node is a retired voter, which exits.

**Test.** `TestSurveyWaitsForANodeThatRestartsAfterAnAdoption`.
