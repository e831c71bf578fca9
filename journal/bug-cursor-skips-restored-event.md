# After a restore, a cursor within a transaction skipped an appended event
Area: clients

**Found by** an independent model tester, in the new `SkipGapsBefore`. A backup had a consumer's cursor after the put of a transaction that also had an append. After the restore, the consumer never handled that event.

**Cause.** A cursor counts the events of its transaction. A restored log has only the appended events, so the count of one put skipped one append.

**Fix.** A cursor within such a range carries the hash of a watch of appended events. A cursor that has counted other types ends the reader with an error, which names the two cursors that an operator can choose from.
The log no longer shows how many of the counted events were appends, so either choice could repeat or omit an effect.

**Cost.** That step, for a consumer that the backup has caught within a transaction.

**Test.** `TestCursorThatHasCountedAPutSkipsNoRestoredEvent`.
