# `ConsumeLog` repeated the events before its start cursor
Area: clients

**Found by** an independent model tester. A new consumer started with `FromCursor` within a transaction, and its handler failed once. The next call applied the earlier events of that transaction again.

**Cause.** The first batch of a watch is empty, and the consumer stored the start of the next log index for it, because it did not know the option's cursor.

**Fix.** A consumer with no stored cursor takes that of its options, and so stores no earlier one. It costs nothing.

**Test.** `TestConsumerKeepsAStartWithinATransaction` in `client`.
