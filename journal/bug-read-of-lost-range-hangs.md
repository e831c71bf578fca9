# A read of a lost range hung
Area: clients

**Found by** an independent model tester who followed the runbook. `log read` still waited after 60 s, although every voter had denied the range.

**Cause.** A voter never gives up a gap above the floor, so readers saw it as pending, and a client retries an accepted watch without a limit.

**Fix.** The backfill tells the store when every voter, and each follower that answers, lacks a gap. A reader then gets `unavailable` with the next index, which the client does not retry.
It is not `compacted`, because a disk with the range may return.

**Cost.** After that disk returns, reads can fail for another 8 s, until the backfill asks again.

**Tests.** `TestWatchEndsAtALostRangeAtOnce` and `TestReadOfARangeThatEveryVoterHasLostFails`.
