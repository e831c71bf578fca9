# `undo` reported success for a job that could not return
Area: backup

**Found by** an independent model tester. A wrong put superseded a claimed job, and a second worker claimed and completed it.
`undo` printed "reverted 1", but the real job did not return when the first claim ended.

**Cause.** The second claim replaced the first as the key's latest claim, so the delete of `undo` had no claim to reinstate.

**Fix.** `undo` refuses such a key while the first claim lasts. Once that has expired, `undo` puts the job back from the log.
A put during the claim would let two workers run the job.

**Cost.** On a compacted log the first claim may be unknown, so every created key with a selected claim and no earlier one is refused. `del` or `--skip-changed` gets past it.

**Test.** `TestUndoRefusesAJobWhoseClaimWasReplaced`.
