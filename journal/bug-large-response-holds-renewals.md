# One leaf's large response ended another leaf's lease
Area: locks

**Found by** an independent model tester. Through a feed server with a downlink of 2 Mbit/s, a result of 2 MB held another leaf's renewal for 25 s, and its lease of 5 s ended.

**Cause.** The feed server passed the requests of all its leaves on through one stream.

**Fix.** It passes renewals on through a new stream type of the control lane, which has a connection of its own. The slowest renewal then took 0.2 s.
My first attempt was a second stream on the same connection, and a renewal still took 19 s: the send window between servers starts at 3 MiB, so the whole response was already in the socket.

**Cost.** A feed server that has passed on a renewal keeps a control connection to the voters. A voter below version 4 gets renewals on the data lane. Other leaves' writes still wait for such a response.

**Test.** `TestLargeResponseOfOneLeafDelaysNoRenewalOfAnother`.
