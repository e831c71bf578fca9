# One long job key blocked its queue
Area: locks

**Found by** an independent model tester. The first job had a key of 4,096 bytes, and the claim prefix was longer than the queue's.
Every claim failed with an error that did not name the job.

**Cause.** The claimed key was validated only after the job had been selected.

**Fix.** The search skips such a job, as it does one whose name is claimed. If it finds no other job, the error names the first 100
characters of the key, so the queue does not appear to be empty.

**Cost.** The job counts toward the 1,024 keys that a claim skips.

**Test.** `TestClaimSkipsAJobWhoseClaimedKeyIsTooLong`.
