# `status` did not report a copy of a running truck
Area: operation

**Found by** an independent model tester. A truck's directory was copied to another machine, and both ran. Two feed servers refused the copy and a third fed it, while `status` showed one healthy leaf.

**Cause.** Each node detects a duplicate key by itself, and reported it only in its own log, metrics and list of peers.

**Fix.** The node that has seen both processes has a warning that names the member, so `status`, `status --problems`, the status page and the fleet's metrics report it. A key that may not view the fleet does not get that warning.
It appeared 14 and 30 s after the start of the copy, which dials a second upstream that rarely. Each refusal renews it for a minute.

**Limit.** The copy is still fed, because nothing tells it from the original. Two processes that never dial the same node are not detected. The fix has no cost.

**Tests.** `TestStatusNamesACopyOfARunningTruckOnlyToThoseWhoMayViewTheFleet` and `TestDuplicateKeyIsListedWithoutGapsWhileItsCopyDials`.
