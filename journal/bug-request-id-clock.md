# Wall clocks blocked UUIDv7 request IDs

**Found by** an independent model review and a model tester. One ID from a clock that was ahead blocked all others until that date. An ID from 26
hours ago was refused on its first use.

**Cause.** The time of an expired ID raised one horizon, below which every ID was refused.

**Fix.** The cluster keeps up to eight ranges of forgotten times; see [attribution](attribution.md#a-wrong-clock-and-uuidv7-request-ids). An outbox
can use a sequence, which is valid for weeks.

**Cost.** It needs cluster version 2, and a horizon that version 1 has pushed ahead stays. A UUIDv7 that is too old to check is an unknown outcome,
also on its first use.

**Tests.** `TestClockThatWasAheadBlocksNoLaterUUID` and `TestProducerRetriesAfterAWeekAndNeverAfterItsExpiry`.
