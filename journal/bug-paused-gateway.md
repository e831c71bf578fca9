# A paused feed server could pass on an attempt after the request ID was forgotten

**Found by** a model reviewer, by reading. It has not been reproduced on a cluster.

**Cause.** A client sends no attempt near the end of its request ID's window, and allows a quarter of the window for the transit. A feed server that passes
a leaf's writes on is part of that transit, and can hold an attempt for as long as it is paused. The leaf's retry through another server had the same fence epoch.

**Options.** The feed server could refuse attempts after a pause, but it cannot tell the age of the bytes in a socket.

**Fix.** A leaf raises its [fence](write-fence.md) before it retries a named write whose outcome is unknown, so the leader refuses the held attempt.
A fence is kept for an hour, so a longer pause remains a known issue.

**Test.** `TestLeafRetryOfANamedWriteExcludesTheAttemptThatAGatewayMayHold` checks the epoch of the retry.
