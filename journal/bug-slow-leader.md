# A slow leader stayed the leader
Area: consensus

**Found by** an independent model tester. With syncs of 200 ms on the leader alone, every write took over 300 ms.

**Cause.** A leader resigned only if it applied nothing for 900 ms.

**Fix.** Each voter measures its own slowness, and a slow leader hands over. See [slow-leader](slow-leader.md).

**Cost.** Clients still wait for up to 5 s, and noise can cause a needless handover.

**Tests.** `TestSlowLeaderHandsOverOnce` and the scenario `slow-machines`.
