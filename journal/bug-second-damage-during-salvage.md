# A second damage during a salvage deleted the first damaged log
Area: storage

**Found by** an independent model tester. The only voter with the older log found damage in its new replica while it was copying its damaged log. It lost 542 of 620 intact entries.

**Cause.** The new replica had every acknowledged write, so it replaced all of `damaged/`, including the log that was not copied yet.

**Fix.** That log first moves into the new log's directory, as `earlier/`. A salvage begins there, and so does a deletion for lack of space.

**Cost.** None.

**Test.** `TestSecondDamageKeepsTheUnsalvagedLog` in `node`.
