# A second handover failed every write that was pending at the first
Area: writes

**Found by** an independent model tester, during an import of 60,000 values with two handovers 5.5 s apart.

**Cause.** A call's retry timeout started at its first failure and never restarted, however long the call then waited behind writes that succeeded.

**Fix.** A write's timeout counts from the client's last successful write, unless the same leader keeps refusing that write. Any call's timeout
restarts if a live node had its attempt for a second before the stream failed.

**Cost.** A call on a connection that keeps breaking after a second of traffic lasts until its context ends.

**Tests.** `TestBacklogSurvivesASecondHandover`, and `TestRefusedWriteExpiresWhileOthersSucceed` for the limit.
