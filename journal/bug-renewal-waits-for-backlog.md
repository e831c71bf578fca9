# An import on a busy machine cost its client a lock
Area: locks

**Found by** a reviewer, who reran a model tester's import with ten busy processes on the two cores of the client and the voters.

**How it showed.** With 450,000 pending writes, a lock with a TTL of 5 s was lost in two of two runs. With 2,000 it was kept.

**Cause.** Before a late renewal is [repeated on the spare connection](bug-renewal-behind-own-traffic.md), the client checks for a backlog.
That check waited for the mutex that every pass over the backlog holds.

**Fix.** A pass records a large backlog in an atomic flag, which the check reads first. The lock was kept in three of three runs.

**Cost.** A client with 4,096 calls that wait for a leader also opens its spare connection.

**Test.** `TestLargeBacklogIsReportedWithoutTheMutex`.
