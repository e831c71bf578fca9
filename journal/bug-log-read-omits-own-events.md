# `log read` omitted events that its own node held
Area: clients

**Found by** an independent model tester. With a follower as the client's node, and a leader whose disk had been erased, it printed 1 of 6 events and exited with 0.

**Cause.** After `compacted` from its node, a watch tries the leader. It returned the leader's error even if that named a later index, and `log read` began there.

**Fix.** The watch returns the error that names the lower index. It costs nothing.

**Test.** `TestCompactedWatchNamesTheLowestAvailableIndex`.
