# A reachable relay or voter was never reached
Area: transport

**Found by** an independent model tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node stayed unreachable through a relay whose host had gained an interface. | It joined circuits at the relay's first address only, and a new record cleared the working one. | It races all addresses, and a connection that answers a probe restores its own. | `TestCircuitsOutlastAnUnreachableAddressOfTheRelay` |
| A client that moved together with a voter never learned that voter's address. | The flood went into its dead connection, and a replacement got no records. | Every new connection repeats the records of the voters and relays. | `TestClientLearnsAMoveThatItMissedDuringItsOwn` |

The peer cache and the voter links had already fixed the related cases of a restart and of a new voter.

**Cost.** About 150 bytes for each voter and relay on a peer's second connection.
