# A handler that read through a second client lost four of five updates
Area: clients

**Found by** an independent model tester. A counter reached 95 after 500 events, with no error. The release before the pipeline was right.

**Cause.** Effects committed while the handler got later events, and only the consumer's own `Client` knew of them.

**Fix.** By default an effect commits before the next event of its partition. The pipeline is the option `WithBatchedCommits`, or `--batch-commits`.

**Cost.** [One write for each event that has operations](consumer-commit-default.md).

**Test.** `TestHandlerReadsEarlierEffectsThroughAnotherClient`.
