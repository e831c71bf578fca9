# After a failed commit, a handler read a value without the earlier effects
Area: clients

**Found by** an independent model tester. After an outage of 7 s, `Get` returned the balance 0 instead of 100, with no error.

**Cause.** The wait for an effect also ended when its commit failed, and the read went ahead. The failed committer was then forgotten, so later reads did not wait either.

**Fix.** By default the consumer ends before the next event. With batched commits, a call that depends on an uncommitted effect fails with `ErrUnavailable` until the consumer has returned.
That error names the commit's error and does not wrap it: a `Get` would take a wrapped `ErrKeyNotFound` for its own result.

**Cost.** None.

**Test.** `TestReadOfAnEffectFailsOnceItsBatchedCommitHasFailed`.
