# A client's own small writes cost it its lock on a slow link
Area: locks

**Found by** an independent model tester, with 3,500 puts of 100 bytes at 256 kbit/s. A watch of small events did the same in the simulation.

**Cause.** A client [repeated a late renewal](bug-renewal-behind-own-traffic.md) only if it had 4,096 pending calls, or a TLS record arrived in parts.
Messages that fit one packet met neither condition.

**Fix.** Sixteen pending calls on a connection that is not stalled are now enough. So is a ping that is 300 ms late while other data arrives.

**Cost.** More clients open their spare connections when a renewal is late for another reason, such as a slow leader.

**Left.** On real processes at 256 kbit/s with a queue of 500 ms, a burst of 1,000 puts of 1 KB still ends a lease of 5 s, although the spare connections open (`burst_ends_lease`).
It did so for 7 of 8 clients that began just after the grant, and for none of 8 that began 5 s later.
Dialing the leader as soon as the upload begins did not help: the lock was lost in 4 of 4 runs. The cause is not known. Pacing the upload was not tried.

**Test.** `TestSmallMessagesDoNotCostAClientItsLock` in the simulation.

The [send window](send-window.md) has since replaced the second connection, and fixed what was left.
