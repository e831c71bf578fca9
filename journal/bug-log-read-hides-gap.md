# `log read` exited with 0 although a range was missing after the start of the log
Area: clients

**Found by** an independent model tester, on a leaf that held the log indexes 2 to 13 and those from 575 on. `--events-only` always exited with 0.
With a prefix that had no event before the gap, the command said that the log starts at index 575, and exited with 0.

**Cause.** The events-only path treated every gap like that of a restore. The other path took the start of the gap from the last batch, and a watch
that matches nothing yields none before it fails.

**Fix.** Both paths count a gap as an error if a complete log index precedes it. After a confirmed watch ends at a gap, a binary search with watches
of one index finds where the gap starts. That needs nothing new from a node.

**Cost.** Each such gap takes a few more requests.

**Member changes.** At first the search watched every key, so `log read --members` still exited with 0 for an admin without that read grant.
It now watches only the empty topic, which a node accepts with `IncludeMemberChanges` (`TestMemberLogReadFailsAtAGapWithoutAReadGrant`).

**Test.** `TestLogReadPrintsTheEventsAfterAGapAndFails`.
