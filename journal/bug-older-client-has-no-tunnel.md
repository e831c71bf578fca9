# A client of an earlier version had no tunnel to the leader
Area: clients

**Found by** an independent model tester. After the voters' upgrade, one cut link to the leader stopped all writes of a command of version 2. With no fault, half of its refused commands reported an unknown outcome.

**Cause.** A voter copies a tunnel's frames without decoding them, and so closed the tunnel if its two connections had different versions. The client had already sent a write into it. Version 4 would have done the same to clients of version 3.

**Fix.** The voter tells a leader of version 4 the client's version, and the leader serves the stream at that version. A client of version 4 may use a tunnel to a leader of version 3, because its new fields depend on the cluster version.

**Cost.** One byte for each such tunnel. A voter of version 3 still closes the tunnel of a client of version 2.

**Test.** `TestClientOfAnEarlierVersionWritesThroughATunnel`.
