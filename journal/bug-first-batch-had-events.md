# The first batch of a watch had events
Area: feed

**Found by** an independent model tester's history checker, on a follower that was behind the watch's start.

**Cause.** The client drops a first response that cannot confirm the start, and then passed on the first events as the first batch.
A caller that skips the confirmation lost them.

**Fix.** The client sends the empty batch itself before the first events. It costs nothing.

**Test.** `TestFirstBatchOfALaggingNodeIsEmpty`.
