# A client's own small writes cost it its lock on a slow link

**Found by** an independent model tester, with 3,500 puts of 100 bytes at 256 kbit/s. A watch of small events did the same in the simulation.

**Cause.** A client [repeated a late renewal](bug-renewal-behind-own-traffic.md) only if it had 4,096 pending calls, or a TLS record arrived in parts.
Messages that fit one packet met neither condition.

**Fix.** Sixteen pending calls on a connection that is not stalled are now enough. So is a ping that is 300 ms late while other data arrives.

**Cost.** More clients open their spare connections when a renewal is late for another reason, such as a slow leader.

**Test.** `TestSmallMessagesDoNotCostAClientItsLock` in the simulation.
