# A delayed job ignored a confirmed put of its key
Area: locks

**Found by** an independent model tester, who corrected `peerlog-delayed/jobs/7` and read the new value. The job entered its queue with the first value.

**Cause.** A delay is stored as a claim, and a claimed job returns from the copy in its record.

**Fix.** A put of that key replaces the copy, and so needs the write grant for the job's key too. A retried job keeps its value, as a claimed one does: the late progress report of its worker must not become the job.

**Cost.** Such a put stores its value twice.

**Tests.** `TestPutChangesADelayedJobButNotARetriedOne` and `TestPutOfADelayedJobNeedsAGrantForItsQueue`.
