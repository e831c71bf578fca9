# An empty voter made every backup fail
Area: backup

**Found by** an independent model tester, with no fault. While a new voter with a higher retention limit received its snapshot, `backup` said that it might have the oldest events.

**Cause.** The fix for backups that omitted events took every unknown start of a log for the first index. It had inverted an assertion that guarded this case.

**Fix.** A voter with no data, and no damaged log to salvage, does not count. That costs nothing.

**Test.** `TestBackupDetectsALongerIncompleteLog`.
