# An update that dropped a promoted standby's mark gave it every grant
Area: operation

**Found by** two independent model testers. `member update feed-1 --standby-voter=false` on a standby that had a dead voter's seat succeeded, and made it a permanent voter and an admin.
`member update --clear write` of version 2 did the same. On any member, that command also dropped the recover grant and the marks of a feed server. On a learner, the current command printed "updated 0" and did nothing.

**Cause.** The configured role of a voter is that of a follower only while it has the mark, and the leader refused only the opposite update.
The marks are encoded as write prefixes, which version 2 replaces as a whole. The command compared the printed fields, and a learner prints no mark.

**Fix.** The leader refuses to remove the mark from a learner or voter. It keeps the marks in an update from a connection of version 2, on the condition that the member has not changed meanwhile.
The command compares the encoded members.

**Cost.** A promoted standby keeps its mark until it has returned its seat. Version 2 cannot remove a mark.

**Tests.** `TestStandbyKeepsItsMarkWhileItIsALearnerOrAVoter`, `TestUpdateOfVersion2KeepsTheMarks` and `TestRemovedMarkOfALearnerIsAChange`.
