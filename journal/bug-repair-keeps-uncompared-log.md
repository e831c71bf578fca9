# A repair kept a foreign log that the upstream could not compare
Area: storage

**Found by** an independent model tester who studied a flaky test. A voter with files of version 2 returned with another cluster's log, which ended before the logs of the other voters began.
It repaired itself, kept that log as its history, and served the foreign entries to clients that named no node.

**Cause.** The upstream answers in the same way if the end of the former log agrees with its history, and if it no longer has that part.

**Fix.** A repair records that the log named no owner. Before its install, such a voter asks every voter for the last entry of that log, with the backfill's existing messages, and compares it itself.
If no voter has that entry, it drops the log once the loss is proven harmless: a voter holds everything above a settled floor, or every voter is complete and denies the entry.
In the second case a gap follows the log that nobody can fill, so the first floor would pass it anyway.

**Option that lost.** A new answer "cannot compare" in the feed. An upstream of version 2 cannot give it, and another voter may still be able to compare.

**Cost.** One query to each voter, only in the repair of a log of an earlier release. Such a voter's own log goes too if it has only expired entries.

**Limits.** The log stays if no voter has its end, one is silent or incomplete, and no settled floor proves it expired, because it may then be the last copy of retained events.
A follower or leaf keeps it too, because its log may reach back further than that of every voter.

**Test.** `TestRepairKeepsNoForeignLogThatEndsBeforeTheLogsOfTheVoters`.
