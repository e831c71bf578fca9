# A job above 6 MiB blocked its queue
Area: locks

**Found by** an independent model tester, with `max_request_bytes` at 8 MiB. Every claim failed with an error that named no job.

**Cause.** A claim returns the job's value, and the result of a write is limited to 6 MiB. The search skipped only [long keys](bug-long-job-key-blocks-queue.md).

**Fix.** It skips such a job too, and names it if it finds no other.

**Cost.** Each claim reads the values that it skips while other writes wait. So it stops after eight of them, and names the first, which the operator can delete.

**Test.** `TestClaimSkipsAJobAboveTheResultLimit`.

**Open.** Eight such jobs therefore still block the jobs behind them (`TestClaimSkipsManyOversizedJobs`). A fix needs the size of a value without reading it.
