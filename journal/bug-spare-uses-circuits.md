# Lease holders used twice as many relay circuits

**Found by** an independent model tester. With seven voters behind one relay, 24 lease holders that shared a key used up its 256 circuits, and a further client failed. Before, 34 worked.

**Cause.** A client [opens its spare transport at its first renewal](bug-client-spare-opens-late.md), and that connected to every voter.

**Fix.** Of the voters behind a relay, the spare transport connects only to the leader and one other, which names the successor if the leader fails.
A lease holder then needs 9 circuits instead of 14. It still connects to every voter if it is used while the client has no leader.

**Cost.** After an election, the spare connection to a relayed leader may need a new handshake.

**Test.** `TestSpareTransportUsesFewRelayCircuits`. On real processes, the put of a further client now succeeds beside the 24 lease holders.
