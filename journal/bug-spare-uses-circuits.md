# Lease holders use twice as many relay circuits

**Open.** The case is `lease_holders_on_relay`.

**Found by** an independent model tester. With seven voters behind one relay, 24 lease holders that shared a key used up its 256 circuits, and a further client failed. Before, 34 worked.

**Cause.** A client [opens its spare transport at its first renewal](bug-client-spare-opens-late.md), and that connects to every voter. The fix stays, because a lost lock is worse than a refused connection.

**Left to try.** The spare transport could connect only to the leader.
