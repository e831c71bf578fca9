# A backfill never ended on a link below twice the write rate
Area: feed

**Found by** an independent model tester. A leaf with a retention of 16 MiB missed 30 MB, and returned on a link of 1.6 times its write rate.
After 150 s it had copied 186 MB, and `peerlog wait` had not returned.

**Cause.** Once the live log alone filled the retention, `Log.Compact` dropped the history and its gap. The next commit of the running fetch started
a new history, so the gap returned, and now reached to the new base of the log. Each fetch thus created the work for the next one.

**Fix.** A history writer cannot commit after a compaction. The fetch ends, and the node finds no gap left.

**Cost.** Until the live log fills the retention, the node still copies a gap oldest first, including entries that retention then drops.

**Test.** `TestBackfillEndsOnceRetentionHasPassedItsGap`.
