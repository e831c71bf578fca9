# After `recover --from`, a backfill never ended
Area: storage

**Found by** an independent model tester, also in 2 of 94 random recoveries.

**How it showed.** A follower that had been offline beyond the retention repeated its fetch for ever, and its watches hung. A new standby repeated "the source no longer holds the span".

**Cause.** A backup's events are a few coalesced entries in one range from Raft index 0. The follower's log ended before their first log index, and its writer took that skip for another history.
The standby's gap ended inside one such entry, so the sender found none in the span.

**Fix.** A skip before an events-only entry is a permanent gap, as one after it already was. The sender sends the entry that reaches beyond the span, and the writer cuts it at the end of the gap.
The sender cannot cut it, because only the requester knows the log index and the term there.

**Cost.** Both nodes need this release for the second case.

**Tests.** `TestLogThatEndsBeforeTheEventsOfABackupIsCompleted`, `TestGapThatEndsWithinACoalescedEntryIsFilled`.
