# An abandoned write overwrote a later queued one
Area: writes

**Found by** an independent model tester. A put ended with an unknown outcome, the caller queued a newer value, and the delayed put then replaced it. It showed with commands, and with the HTTP API of a leaf.

**Cause.** Only a direct write carried its caller's [fence](write-fence.md) to the leader.

**Fix.** A queued write carries the fences that the cluster is not known to have recorded, and the leader raises them before it evaluates the write. A lower epoch never refuses it.
The fences have their own signature. Inside the signed write they would have blocked the outbox under a leader of version 3, and with none a stolen leaf could refuse the writes of other callers.

**Cost.** Such a write has about 80 more bytes and one more signature. A leaf or a leader of version 3 gets it without the fences.

**Tests.** `TestAbandonedWriteCannotOverwriteALaterQueuedOneOfItsClient`, `TestAbandonedEtcdWriteCannotOverwriteALaterQueuedOne` and `TestQueuedWriteRaisesOnlyTheFencesThatItsSignerHasSigned`.
