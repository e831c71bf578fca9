# A handler's call overtook the effect of an earlier event
Area: clients

**Found by** two independent model testers. A `PutDelayed` after an effect that cancelled the same job lost 20 of 20 jobs. A `Claim` took a deleted job,
and a `Put` applied before an earlier effect that compared its key.

**Cause.** Only transactions waited for pending effects, and only for the keys that those effects wrote.

**Fix.** [By default no effect is pending](consumer-commit-default.md). With batched commits, a write also waits for pending compares, reads and appends of its keys.
Claims, delays and locks pass the same gate with their ranges. A call whose keys the client does not know waits for every effect: a retry, a revocation, `GetLease`,
`GetLogIndex` and a queued write.

**Cost.** With batched commits, those calls wait also when they are made outside the handler.

**Test.** `TestBlockingCallsOfAHandlerFollowBatchedEffects`.
