# A node that had missed 128 voter changes reported a conflict of voter lists
Area: transport

**Found by** an independent model tester. A leaf and a follower were offline for 33 exchanges of a voter with a standby. On their return they logged "conflicting voter lists",
which the manual explains as two histories of the cluster. They also ignored the offered links, and became current only because they still reached a voter that they knew.

**Cause.** A newer link that starts at an earlier list than the receiver's newest counted as a fork. But exchanges return to earlier lists, and the sender had dropped the links that led back there.

**Fix.** The receiver decides from the sender's hello whether links can be missing: the sender holds the maximum, and none of them is one of the receiver's. Only then does it treat such a link as one
after a gap, which half of its known voters must have signed. A fork of a long history is still reported, because both sides share the links before it.
The obvious rule, a conflict only at the next version, would hide most real forks, because every added truck takes a version.

**Cost.** A fork that is itself 128 changes long looks like a gap. A removed voter gets only the links up to its removal, so it can still log the conflict if it has missed that many before it.

**Tests.** `TestFollowerThatMissedDroppedLinksFollowsTheKeptOnes`, `TestDroppedLinksAreNoConflict` and `TestForkOfALongHistoryIsReported`.
