# The archive's reader and `undo` stopped at a succession that had lost no write
Area: backup

**Found by** an independent model tester. After `recover --add-voters`, both failed where `log read` continued, and `status` showed an archive's lag as 16 digits.

**Cause.** The archive took the entry of the jump for a restored range, and an archive of prefixes lost its mark in the filter. `undo` used watches of keys alone, which end at any jump. The lag was a difference of log indexes.

**Fix.** The archive keeps and recognizes that entry. After a gap, `undo` continues as a reader of the log. The lag of an archive or a consumer group omits the skipped indexes.

**Cost.** After a jump, `undo` also receives the appended events of its keys. A succession gives a leased key a new index, so `undo` still fails for such a key that has not changed since.

**Test.** `TestArchiveAndUndoPassASuccessionThatLosesNoWrite`.
