# The leadership moved after `move-leader` had reported "not applied"
Area: consensus

**Found by** an independent model tester, with one slow voter and a target that paused for a second.

**Cause.** The library's transfer starts once the pending writes have committed, and has its own timeout. The handover's timeout ended first, and left the transfer running. The library told the target to campaign when it had caught up.

**Fix.** A handover that fails cancels the library's transfer, also an automatic one. A target that was already told still gives an unknown outcome. A leader that stops keeps the transfer.

**Cost.** None.

**Test.** `TestRefusedHandoverDoesNotHappenLater`.
