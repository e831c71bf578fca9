# A leaf in a minority needed 4 s to refuse a write
Area: clients

**Found by** an independent model tester. If the feed server of the leaf was on the other side of the partition, the error came after 4.0 to 4.4 s instead of 1 s.

**Cause.** A leaf with a gateway dialed no voter, so it learned of the minority only after its feed had fallen back to the voters.

**Fix.** While a request waits and no connection to the gateway responds, the leaf dials the voters. Their views only show the minority; writes still follow the feed.

**Cost.** Such a leaf makes one handshake with each voter. A metered leaf, and a leaf among more than 1,000, does not, because 30,000 trucks must not dial the voters together. Those still answer within the 5 s of a client that reaches no voter.

**Tests.** `TestLeafInAMinorityWithoutItsGatewayRefusesWithinASecond`.
