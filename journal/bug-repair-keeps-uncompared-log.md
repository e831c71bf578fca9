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

**The first fix was partial.** It kept the log whenever the loss was not proven harmless, and left out followers and leaves, because their logs may reach back further than that of every voter.
Both still served foreign entries. Now no node keeps an unidentified log that it has not compared:

- A follower or leaf makes the same comparison, with its upstream and then the voters. A log that no voter can compare ends before their logs begin, so the far reach only protected expired entries with a gap after them.
- A leaf then drops the log, since no node copies from it. A follower drops it once one complete voter denies the entry.
- Otherwise the node waits, and its status says why. At first only its log did, as an independent model tester found. That takes a silent voter and no settled floor. The operator can declare the log to be the node's own by deleting the file `unidentified-log`.
- A follower or leaf whose whole replica is foreign needed no repair, so its install kept that log. It now repairs itself if files that name no owner have a member list without its key.

**Further cost.** A repair in that rare state waits for the silent voter, or for its removal. A damaged follower or leaf of an earlier release loses a log of its own that has only expired entries.

**Limit.** A whole replica of an earlier release from another cluster with the same keys names nothing that differs. It is detected only if the upstream still has its last entry.

**Tests.** `TestRepairKeepsNoForeignLogThatEndsBeforeTheLogsOfTheVoters`, `TestReadOnlyNodeKeepsAnUnidentifiedLogOnlyIfItIsCompared` and `TestVoterServesNoUncomparedLogWhileAnotherVoterIsSilent`.
