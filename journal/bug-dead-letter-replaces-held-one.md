# A new dead letter destroyed an earlier one that was claimed or delayed
Area: locks

**Found by** an independent model tester, whose worker used `dead/` as a queue for reviews. The first dead letter of a key never returned.

**Cause.** A key counted as free if it did not exist. The put of the second dead letter then superseded the claim of the first.

**Fix.** `getJobState` says whether the job of a key is queued, claimed, delayed or superseded. A dead letter takes only a key with no job, and a delayed put asks the same function.

**Cost.** One more lookup for each dead letter.

**Test.** `TestDeadLetterReplacesNoClaimedOrDelayedOne`.
