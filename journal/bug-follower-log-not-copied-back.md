# A follower or leaf never copied back a log that it had lost
Area: storage

**Found by** an independent model tester.

**How it showed.** After 5 s of a full disk, a follower and a leaf kept 7 of 61 events. After one damaged byte they kept 1 of 30.
Their backfill was complete, although the voters had every event.

**Cause.** These nodes do not copy the log from before they joined, and only the log itself said when that was.

**Fix.** The node records that index in the file `join-index`, beside its replica, when it is first ready. The backfill reaches back to it.

**Cost.** The copy ends at half of the retention limit, so that a restart does not copy what ordinary retention has dropped.

**Tests.** `TestFollowerCopiesItsDroppedLogBackToItsJoinIndex` and `TestRepairedFollowerCopiesItsLogBack`.
