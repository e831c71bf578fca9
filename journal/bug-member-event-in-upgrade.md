# A voter of the first release omitted member changes from a log read
Area: clients

**Found by** an independent model tester's history checker, on a cluster of both releases. An admin's `log read` skipped the index of a removal, and exited with 0.
No key or appended event was missing.

**Cause.** An upgraded leader logs member changes at cluster version 1 too. The client drops `WithMemberChanges` for a node of the first release, which would refuse the option.

**Fix.** An admin's watch of the whole log has an event at every index, so the client notices an index that such a node skips. It delivers the events before it,
and continues on an upgraded voter. If the watch is pinned or no such voter answers, it fails and names the index.
Requiring version 2 always was rejected, because it would break `log read` on a cluster that has no upgraded node.

**Cost.** After a rollback of every voter, such a read stops at each member change that an upgraded leader has logged. `--from-index` continues it.

**Test.** `TestWatchSkipsNoMemberChangeOnAReleasedVoter` in `rpc`.
