# Wall clocks blocked UUIDv7 request IDs
Area: writes

**Found by** an independent model review and a model tester. One ID from a clock that was ahead blocked all others until that date. An ID from 26
hours ago was refused on its first use.

**Cause.** The time of an expired ID raised one horizon, below which every ID was refused.

**Fix.** The cluster keeps up to eight ranges of forgotten times; see [attribution](attribution.md#a-wrong-clock-and-uuidv7-request-ids). An outbox
can use a sequence, which is valid for weeks.

**Cost.** It needs cluster version 2, and a horizon that version 1 has pushed ahead stays. A UUIDv7 that is too old to check is an unknown outcome,
also on its first use (the case `first_use_of_old_uuid`).

**Tests.** `TestClockThatWasAheadBlocksNoLaterUUID` and `TestProducerRetriesAfterAWeekAndNeverAfterItsExpiry`.

**On real processes.** A debugger added offsets to the clocks of a sole voter. Its wall clock was a year ahead for one write, both clocks then advanced by 25 hours,
and the wall clock was corrected. The first release refused a new UUIDv7, and accepted it if the clock had never been ahead.
With the fix that ID applied once, and retries of the two expired IDs had unknown outcomes and changed nothing.
