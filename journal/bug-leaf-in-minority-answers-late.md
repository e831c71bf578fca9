# A leaf in a minority needs 4 s to refuse a write
Area: clients

This bug is open.

**Found by** an independent model tester. If the feed server of the leaf is on the other side of the partition, the error comes after 4.0 to 4.4 s instead of 1 s.

**Cause.** A leaf with a gateway dials no voter, so it learns of the minority only after its feed has fallen back to the voters.

**A fix that was undone.** While a request waited and no connection to the gateway responded, a leaf among at most 1,000 dialed the voters. The error then came after 0.7 s.
Another independent model tester measured the cost in a healthy cluster: 11 writing leaves of a killed feed server made 63 handshakes with the voters, and 12 of a paused one 84, against none before.
That would be up to 7,000 at the loss of a site, when the voters may be electing, which is worse than a late error.

**What is left to try.** A delay does not help, because the voters must be dialed within about 400 ms, and the feed leaves a silent server only after 750 ms.
One voter of the leaf's own site would cost a seventh, and would cover a partition between sites. It needs the other voters before it may conclude that no majority is in reach.
