# The Go client removed the only voter with the older log
Area: operation

**Found by** an independent model tester. `ChangeMembers` promises to refuse a change that would lose older events, but under a leader of the first release it did not.

**Cause.** [The check for such a leader](bug-removal-under-released-leader.md) was in the command `member remove`.

**Fix.** `ChangeMembers` makes the check, and the command calls only that. It watches one of the caller's own read prefixes, so an admin needs no grant on every key.
A client that has seen cluster version 2 on a connection sends no additional request.

**Cost.** Any other client asks for the leader's status before a removal. At cluster version 1, an admin with no read grant may need `Force` to remove a voter.

**Tests.** `TestChangeMembersProtectsTheOlderLogAtClusterVersion1` in `client`. The control of `removal_by_first_release` runs the check against the first release.
