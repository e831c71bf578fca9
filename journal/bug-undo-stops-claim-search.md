# `undo` lost a job after eight deletes of its key
Area: backup

**Found by** an independent model tester. With seven deletes of a job's key since its claim, `undo` refused. With eight, it deleted the key and reported success.

**Cause.** Only the last eight deletes were checked for being a claim, and no result among them counted as no claim.

**Fix.** Every delete in the log is checked, from the newest to the latest claim.

**Cost.** The search takes one request for each delete and read prefix, so it is slow for a key that was deleted very often.

**Test.** `TestUndoFindsAClaimBeforeManyDeletes`.
