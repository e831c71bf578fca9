# A timed-out write made other writes of its client fail
Area: writes

**Found by** an independent model tester, in the errors of two fault runs: "gave up after 5s: the attempt has fence epoch ...". The reported outcomes were correct.

**Cause.** The [fence](bug-late-write.md) refuses every attempt that a write with a higher epoch has overtaken, and its client should resend it.
That refusal counted toward `retry_timeout`, so a write whose first failure was 5 s old ended instead, as did its queued successors in an `Order`.

**Fix.** Such a refusal restarts the retry timeout, because it shows that the leader evaluates writes.

**Cost.** A write that is overtaken again and again waits until its context ends, as on a slow node.

**Test.** `TestFencedWriteIsResentAfterTheRetryTimeout`, with fake nodes. The fault runs were not repeated.
