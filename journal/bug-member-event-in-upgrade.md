# A voter of the first release omits member changes from a log read

**Open.** The case is `member_event_in_upgrade`.

**Found by** an independent model tester's history checker, on a cluster of both releases. An admin's `log read` skipped the index of a removal, and exited with 0.
No key or appended event was missing.

**Cause.** An upgraded leader logs member changes at cluster version 1 too. The client drops `WithMemberChanges` for a node of the first release, which would refuse the option.

**Left to try.** Such a watch could prefer upgraded nodes, and fail if it is pinned to an old one. Requiring version 2 always would break `log read` on a cluster that has no upgraded node.
