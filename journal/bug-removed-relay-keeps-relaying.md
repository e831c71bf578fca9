# A removed relay kept relaying
Area: transport

**Found by** an independent model tester. A truck still received writes through it 39 s after its removal.

**Cause.** A removal closed the circuits to a key, and not those through it.

**Fix.** Both ends close such circuits, and the relay exits with status 7. Removing the last relay needs `--force`.

**Cost.** None.

**Tests.** `TestEndsCloseTheCircuitsOfARemovedRelay` and `TestRemovedRelayExitsWithTheStatusThatTheUnitDoesNotRestart`.
