# A client that lost its path to the leader could not write
Area: clients

**Found by** an independent model tester. It stalled for 2.5 s with relays, and until the repair without them.

**Cause.** Writes went only to the leader's own connection.

**Fix.** Another voter tunnels the client's stream. See [client-paths](client-paths.md).

**Cost.** Tunnels need protocol version 2.

**Tests.** `TestFailedPathToTheLeaderCostsLessThanItsCrash` and the scenario `bad-paths`.
