# `/status` understated the staleness
Area: operation

**Found by** an independent history tester, once under load, by 80 ms or more. That run was not reproduced.

**Cause.** The status read the log index before the staleness. A node that caught up in between paired an old index with a new
staleness.

**Fix.** It reads the staleness first.

**Test.** `TestStatusDoesNotPairAnOldIndexWithANewStaleness`.
