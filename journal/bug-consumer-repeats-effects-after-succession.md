# After a succession, the manual's remedy made a group repeat every effect
Area: clients

**Found by** an independent model tester. A group ended at the jump of `recover --add-voters`, which loses nothing. With its cursors deleted it billed every retained event again, and ended at the same gap.

**Cause.** Nothing recorded that a jump had lost no write. The remedy assumed that the log starts after the cursor, but a succession keeps the log before its gap.

**Fix.** Readers of the log pass a jump that is [recorded as lossless](range-states.md). After any other gap, `SkipGapsBefore` or `consume --skip-gaps-before` continues from the stored cursors.
The history of a jump no longer has the puts that give leased keys new tokens, because a consumer handled them as new writes.

**Cost.** One option. The log shows no put at the mod index of such a key.

**Tests.** `TestReadersPassASuccessionThatLosesNoWrite`, `TestConsumerContinuesAfterALossySuccessionWithoutRepeatingAnEffect` and `TestOnlyReadersOfTheLogPassALosslessJump`.
