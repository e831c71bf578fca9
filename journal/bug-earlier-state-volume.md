# A node with an earlier state volume never repaired itself
Area: storage

**Found by** an independent model tester, who rolled the state's volume back to a snapshot and left the log's volume current.

**How it showed.** The voter became ready. Each read of an older key stopped the store with "log entry is compacted", and the node opened the same files again a second later, for ever.

**Cause.** A start checked only that the log reaches back to the checkpoint's position. The checkpoint's values lie in the log from its released index on, which is almost a whole retention earlier.

**Fix.** A start now fails as corrupt if the log begins after the released index, so the ordinary repair follows. Every release has deleted the log only through the released index of a durable checkpoint, so intact files always pass.

**Cost.** None.

**Test.** `TestEarlierStateWhoseValuesTheLogHasDroppedIsCorrupt`.
