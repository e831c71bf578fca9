# A lower retention kept an eighth of its size
Area: storage

**Found by** an independent model tester. The last sealed segment had large events and then many small ones. After `retention set 16MB --force`, about 2 MB stayed above the floor, where 8 MB are promised.

**Cause.** The floor was chosen with an estimate that assumes equal entries within a sealed segment.

**Fix.** The floor uses the entry's offset, which the segment's slots store. If a slot cannot be read, the rest of the segment counts as empty, so the floor stays lower.

**Cost.** One read of a slot for each step of the search, which runs only after a decrease. The feed keeps the estimate, which needs no I/O.

**Test.** `TestImpliedFloorKeepsHalfOfTheRetentionIfEntriesAreUneven`.
