# The summary of an overtaken backup did not show that its newest events were missing
Area: backup

**Found by** an independent model tester, with a retention of 32 MiB and a link of 16 Mbit/s. A backup at log index 2004 exited with 0 and printed "log indexes 2 to 831".
It lacked 1,170 of 2,000 events. The manual named several ranges as the sign of such a loss.

**Cause.** Retention had dropped the rest of the log through the snapshot's index, so no range followed the gap.

**Fix.** `backup` and `restore` name each gap after a range as `missing`, up to the backup's log index.

**Cost.** The summary is longer. Its JSON is unchanged.

**Left.** The events are still missing: a backup does not hold the log of older events against retention. Holding it was not tried.

**Test.** `TestEventSummaryNamesEachGapThroughTheLogIndex`.
