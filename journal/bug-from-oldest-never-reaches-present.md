# A start at the oldest event never reached the present
Area: clients

**Found by** two independent model testers. After a leaf's outage beyond the retention, or after `retention expire`, every such reader ended at the same gap.
A reader that started during a leaf's backfill saved a position that then turned out to be expired, and never ran again.

**Cause.** The start was the oldest entry that the node held, even if only an expired gap followed it. The node also confirmed a start that it had yet to copy.

**Fix.** The request says that it starts at the oldest event. The node then refuses a start before its last expired gap, and gives no position until it knows whether it will have the start. See [range-states.md](range-states.md).

**Cost.** On a leaf with a pending gap, such a reader waits for the voters' answer before it gets the older events.

**Tests.** `TestStartAtOldestReachesThePresentAfterAnOutageBeyondTheRetention`, `TestStartAtOldestIsAfterTheLastGapBelowTheFloor` and `TestLeafConfirmsNoOldestStartUntilItKnowsWhetherItsGapHasExpired`.
