# A log consumer skipped the rest of a transaction
Area: clients

**Found by** an independent model tester that built a dispatch system on the Go client. A consumer that resumed at `ModIndex + 1` missed 12 of 13,240
events over 90 kills.

**Cause.** The events of one transaction share a log index, which was the only position.

**Fix.** `Event.Cursor` names a position within a transaction, and `FollowLogFrom` and `ConsumeLog` resume there.

**Cost.** Existing consumers must store the cursor instead of the index.

**Tests.** `TestConsumerResumesAfterEveryEventOfATransaction` and `TestConsumerAppliesEachEventOnceThroughRestarts`.
