# A restart during a salvage lost intact entries
Area: storage

**Found by** an independent model tester. Eleven restarts of a voter that was copying its damaged log left six to eight gaps of one entry.

**Cause.** A segment was deleted while its last entries were only in memory, because their commit record was in the next segment.

**Fix.** A segment stays until each of its entries is copied or discarded.

**Cost.** The salvage usually needs the space of one more segment.

**Test.** `TestResumedSalvageKeepsEntriesCommittedInALaterSegment` in `store`.
