# 1,024 skipped jobs blocked a queue
Area: locks

**Found by** an independent model tester. A scheduler put one job for each truck while 1,024 of the last round were still claimed, and every claim failed.

**Cause.** One request skips at most that many keys, to bound its time on the write path, and each started at the first key. The search for a waiting worker had the same limit.

**Fix.** After that refusal the caller claims with a start key, and the leader returns the next one instead of failing. All steps share the request ID. The search for a waiting worker pauses and continues.

**Cost.** One more write for each 1,024 skipped jobs. It needs a leader and a client of version 4.

**Test.** `TestClaimPassesAnyNumberOfJobsWhoseKeysAreClaimed`.
