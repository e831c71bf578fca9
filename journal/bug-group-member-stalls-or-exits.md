# Members of a group exited on a short lack of space, or kept partitions that they could not serve
Area: clients

**Found by** two independent model testers.

| Symptom | Cause | Fix |
|---|---|---|
| Every member exited after 3 s without disk space. | The group had its own list of temporary errors. | Groups and mirrors use the table of the locks. |
| The group handled nothing for 40 s after the follower of one member crashed. | The member renewed its lease through the voters, while its watches waited without a limit. | A member leaves when its node has shown no progress for its TTL and at least 6 s, and joins only while there is progress. |
| A member spun on an imported owner key. | A key with no lease had no owner, but could not be acquired. | The member replaces such a key. |

Following the member keys on a voter would not have been enough for the second: the member would have released a share, and kept the rest.

**Cost.** One more watch for each member.

**Tests.** `TestMemberJoinsAgainOnlyAfterATemporaryError`, `TestMemberLeavesWhileItsReadNodeIsDownOrCutOff` and `TestMemberTakesOverAnOwnerKeyWithNoLease`.
