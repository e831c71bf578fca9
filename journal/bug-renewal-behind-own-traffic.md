# A client's own watch or upload cost it its locks
Area: locks

**Found by** an independent model tester, on a link of 2 Mbit/s.

**Cause.** A renewal had priority only in the client's queue. It then waited behind up to 4 MiB in the buffers of the one connection to the leader.

**Fix.** If a renewal is 200 ms late while the client has a slow transfer or a long backlog, the client repeats it through a second transport, which carries nothing else.
Smaller buffers would not have been enough, since a proxy or a relay has its own.

**Cost.** Such a client has a second connection to each voter until it closes. Its other calls still wait behind its bulk data.

**Test.** `TestOwnTrafficDoesNotCostAClientItsLock`.
