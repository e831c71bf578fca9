# A depot that moved to a depot with a small uplink stayed there for 14 s
Area: feed

**Found by** `TestDepotLeavesDepotWithSmallUplink`, which failed about 1 run in 70. The depots did not all reach voters within its 40 s.

**Cause.** A depot on a voter in another site looks for a depot in its own site every 20 s, and each depot must learn by itself that those are too slow.
The meter needs 10 s for that, and the search 3 s more. Three such stays of different depots, one after the other, exceeded the limit. My first guess was that pulls from neighbors made the verdict flap. A trace showed no such flapping.

**Fix.** A depot that was live until an optional move, and falls behind within 10 s of it, takes its new upstream for slow at once.

| Code | Runs | Longest time until voters fed every depot | Runs of 30 s or more |
|---|---|---|---|
| Before | 200 | over 40 s | 15 |
| After | 142 | 28 s | 0 |

**Cost.** A burst just after such a move makes a depot avoid a good upstream for ten minutes.

**Test.** The same one, unchanged. It shows the fault only in some runs. A test with two depots did not show it, because the moved one then stays live by pulling from a neighbor.
