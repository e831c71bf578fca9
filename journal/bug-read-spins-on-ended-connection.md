# A read used a whole core after its connection had ended
Area: clients

**Found by** a model that traced a stalled test run. `TestMajorityResumesAfterACopyOnATruckLink` never ended in 9 of 24 runs with resets.
Three earlier runs had stalled there too, and their timeouts were taken for an overloaded machine.

**Cause.** After a failed write, a session ends when a short read deadline passes, so its streams fail with an error that matches `os.ErrDeadlineExceeded`.
`ReadFrameWithin` took that error for its own deadline. If a slow transfer had made progress recently, it read again without blocking until its timeout had passed since that progress.
On a real clock, that delays the reconnection and uses a core for up to 30 s. A simulated clock never advances during such a loop.

**Fix.** The read is repeated only if its own deadline has passed. No other loop repeats a read after that error.

**Cost.** None.

**Tests.** `TestReadFrameWithinEndsWithItsConnectionDuringASlowTransfer` takes its whole timeout without the fix. The simulation's test ended in 24 of 24 runs.
The loop was not shown on separate processes.
