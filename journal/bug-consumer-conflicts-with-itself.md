# A sole `ConsumeLog` reported another consumer
Area: clients

**Found by** an independent model tester. After a timeout, 74 and 92 of 300 restarts ended with `ErrCompareFailed`.

**Cause.** The new call read the cursor before the abandoned save of the earlier call had applied.

**Fix.** It calls `FenceAbandonedWrites` before it reads the cursor. That covers the saves of the same `Client`. To a new process, the
last save of its predecessor still is that of another consumer.

**Cost.** Once a client has abandoned a write, each call starts with one more write.

**Test.** `TestSoleConsumerRestartsAfterAnAbandonedSave`.
