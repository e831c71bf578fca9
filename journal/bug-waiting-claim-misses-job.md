# A waiting claim reported an empty queue that had a job, or failed at the start of an outage
Area: locks

**Found by** two independent model testers. One killed the follower of a waiting worker, and got exit code 3 after 16 s with a job in the queue. The other started a wait without a quorum, and got exit code 4 at once.

**Cause.** A watch reconnects silently, so the end of the wait counted as proof of an empty queue. And only the attempts after the first outlasted an outage.

**Fix.** A wait ends with one more claim on the leader, and every attempt before it outlasts a temporary error.

**Cost.** An empty wait makes one more write, and in an outage it ends up to the retry timeout later.

**Tests.** `TestWaitingClaimGetsAJobThatItsNodeHasMissed` and `TestWaitingClaimOutlastsAnOutageAtItsStart`.
