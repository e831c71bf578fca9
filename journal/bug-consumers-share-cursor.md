# Two consumers with one cursor lost updates, or both ended
Area: clients

**Found by** an independent model tester. Counters added up to 4,952 after 5,000 events, and both consumers ended in 11 of 50 rounds.

**Cause.** A commit behind one in flight compared the value of the cursor, and the other consumer stores the same value at that position. So it applied after its predecessor had failed.

**Fix.** A commit whose predecessor has a result compares the mod index. That is every commit by default. With batched commits, `ConsumeLog` adds `;run=ID` to the value,
which `ParseCursor` ignores. A second key for that ID would have kept the format, but would not exclude a consumer of an earlier release, which does not write it.
A group needs no ID, because its commits compare the owner key.

**Cost.** A program of an earlier release fails on a cursor that a batched `ConsumeLog` has saved last.

**Test.** `TestLaterCommitsOfAConsumerFailAfterAnotherHasMovedItsCursor`.
