# A follower that founded a successor deleted the only copy of the events
Area: backup

**Found by** an independent model tester, with real processes on a small file system.

**How it showed.** The follower had the newest log, and the surviving voter had none of its 20 events. `recover` exited with 0, and afterwards no node had them.

**Cause.** A follower's retention follows the free space. The founding writes two copies of the live data, so the follower dropped its oldest segments before the voters had copied them.
A follower that the plan names as a history holder ran its retention too.

**Fix.** The source and each holder delete none of their log from the retirement or the adoption until they apply or import a term above the plan's.
Such a term proves that the voters have the log, because the first election needs every founding voter, and each copies before it starts.
The end of the founding stage would be too early, since the voters copy only after it. An applied term alone would be too late for a holder whose disk has no room for the snapshot.

**Cost.** A source without space now waits for it. The command checks that space beforehand.

**Tests.** `TestLogIsRetainedOnALowDiskUntilALaterTerm`, `TestSourceAndHoldersSupplyTheSuccessorsTerm`.
