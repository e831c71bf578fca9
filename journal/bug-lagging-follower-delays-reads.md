# Each local read on a cut-off follower took 3 s
Area: feed

**Found by** an independent model tester that built a dispatch system on the Go client. A watch there took 6 to 9 s to move.

**Cause.** The node held each read for 3 s, and the client tried it again after every second.

**Fix.** The node refuses after 250 ms, and the client skips it until a probe succeeds. Later reads took 22 to 28 ms, and the watch moved after 1 s.
See [client-order](client-order.md#reads).

**Cost.** One probe a second. A watch that stays on an offline leaf learns that from [its progress](bug-stale-watch-progress.md).

**Tests.** `TestLocalReadsSkipALaggingNodeUntilAProbeSucceeds` and `TestWatchLeavesANodeThatIsCutOff`.
