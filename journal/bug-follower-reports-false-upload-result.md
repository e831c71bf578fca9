# A follower's false result made a leaf delete its only copy of a write
Area: clients

**Found by** an independent model tester, by reading. A leaf signs each upload, but took the result from its upstream unchecked. A result that said "applied" without a commit made the leaf drop the write.

**Cause.** Nothing tied a result to the leader, or to the upload that it answers.

**Fix.** A leaf of version 4 marks its upload, and the leader signs the result after the commit, with the upload's signature, the ID of the current cluster and the cluster version.
The leaf resolves a write only if a voter that it knows has signed. A follower of version 3 passes both on unchanged.

A leader of version 3 refuses the mark, and a follower could feign that refusal to get an unsigned result accepted:

| Option | Verdict |
|---|---|
| Accept no unsigned result | The runbook upgrades leaves first, and their outboxes would stop until the leader follows. |
| Send each unsigned upload straight to a voter | It costs the voters a handshake for each upload of a whole fleet, and stops a leaf that reaches only its depot. |
| Accept none once a leader has signed at cluster version 4 | Chosen. No voter of version 3 can lead after that. The leaf saves the fact, and forgets it after a succession or a restore. |

**What no signature can fix.** A leaf learns who the voters are from its upstream. A follower that runs modified software can send a member list with a voter of its own, or feign version 3 from the leaf's first upload on.
To exclude that, each member list would need the voters' signatures back to the leaf's configuration, which may name no voter that is left. So [the assumption](../docs/guarantees.md#assumptions) that followers run this software stays.

**Cost.** 21 bytes in each upload, 97 in each result, and one signature and its check. An upload no longer gets its outcome ahead of the commit, which can add half a round trip.

**Tests.** `TestFalseResultOfAnUpstreamResolvesNoWrite` and `TestLeaderOfVersion3MayFollowOneOfVersion4BeforeTheRise`.
