# A write with a short window applied twice after a slow upload
Area: writes

**Found by** an independent model tester. A caller posted 640 kB with a window of 30 s to a depot with an uplink of 128 kbit/s, gave up, and repeated the call on a voter. The first attempt arrived 36 s later, and applied again.
The same tester showed it for the own retry of a Go client that had roamed to such a link.

**Cause.** Only an attempt through a feed server carried [a cluster time](bug-paused-gateway.md), by which the leader refuses one that is too old. An attempt that was handed to a direct stream had no bound.

**Fix.** With a window below an hour, a direct attempt carries that time too if a follower or a leaf forwards it, if it has more than 16 KiB, or if it follows an attempt with no answer. Ending the stream would not do, because the kernel and a relay still deliver their buffers.

**Cost.** Such a write takes a second round trip and upload if its sender has had no such refusal within a quarter of the window. One whose upload takes longer than that quarter fails, so it needs a longer window.
A second model tester noted that this counts the backlog too: four concurrent writes of 3 s each can all fail with a window of 30 s. A longer limit would let an abandoned late retry apply twice again, so the cost stays.
The first attempts of the small writes of a Go client carry no time, because every sporadic write would pay that round trip. A backlog of them on a slow link must still fit into the window. The rule needs cluster version 4.

**Test.** `TestDirectAttemptThatCanOutlastItsWindowHasAClusterTime`.
