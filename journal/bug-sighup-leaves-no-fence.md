# SIGHUP ended a write without its fence
Area: writes

**Found by** an independent model tester of [the write fence](bug-late-write.md). A stalled `peerlog put` got SIGHUP, as when an SSH session drops,
and overwrote the next command's write in 4 of 6 tries.

**Cause.** Only SIGINT and SIGTERM cancelled a command, so SIGHUP ended the process before it saved the fence.

**Fix.** SIGHUP cancels every command except `node` and `relay`, unless the process has inherited it as ignored.

A second model tester closed a real terminal, which sends SIGHUP twice, and the second one killed the process in 6 of 10 tries. It now stays caught.

**Cost.** After SIGHUP such a command has the exit code that SIGTERM gives.

**Test.** `TestSIGHUPCancelsAClientCommand` shows the cancellation. The tester's case was repeated by hand.
