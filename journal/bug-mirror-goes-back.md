# A mirror with AllowOlder went back to an older state
Area: clients

**Found by** an independent model tester with recorded histories. A mirror had moved from a cut-off follower to a voter. After a compaction it showed the follower's old state again.

**Cause.** The mirror lists its keys again with the options of its first listing, and `AllowOlder` removes the client's minimum index.

**Fix.** Each later listing requires the mirror's own index. Until a node has that, the mirror keeps its state. That costs nothing else.

**Test.** `TestMirrorWithAllowOlderNeverGoesBack`.
