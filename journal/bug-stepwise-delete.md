# A delete in steps dropped its guard, and could not be undone by the runbook
Area: writes

**Found by** two independent model testers, before a release. Above 20,000 keys, a former lock holder's `del --prefix --guard`
deleted the next holder's write. The runbook's undo of such a delete restored 2,000 of 30,000 keys and reported success.

**Cause.** `DeleteInSteps` took no compares, and returned only the log index of its last step.

**Fix.** Every step carries the guards. The result and `del` give the first index too, and the runbook reverts the whole range.

**Tests.** `TestStepwiseDeleteChecksItsGuardAtEveryStep` and `TestStepwiseDeletePrintsTheIndexesThatUndoNeeds`.
