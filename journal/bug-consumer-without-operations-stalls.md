# A handler with no operations that sometimes failed never advanced
Area: clients

**Found by** an independent model tester. With one failure in 100 calls, 20,000 calls did not pass the 99th event.

**Cause.** The position after an event with no operations was saved only at the end of its batch.

**Fix.** It is also saved when the handler fails or the partition moves, and every 100 ms within a batch.

**Cost.** Up to ten more writes a second for each partition with a backlog.

**Test.** `TestConsumerWithoutOperationsContinuesWhereItStopped`.
