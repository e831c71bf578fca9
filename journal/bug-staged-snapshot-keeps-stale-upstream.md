# An interrupted snapshot kept a leaf on a stale upstream
Area: feed

**Found by** an independent model tester. A leaf lost its link during a snapshot, and attached to a depot without a WAN. Once the log of the voters had passed the staged snapshot, the leaf stayed on the depot although it could reach them.

**Cause.** Each join names the staged snapshot, and an upstream that cannot resume it refuses. Only the search of a node without an upstream had a deadline after which it gives that snapshot up.

**Fix.** Both searches use one `resumeDeadline`. A search for a better upstream starts it only while the present one is stale. Any progress of the snapshot cancels it. Followers and voters use the same code.

**Cost.** None.

**Tests.** `TestLeafGivesUpItsStagedSnapshotToLeaveAStaleUpstream`.
