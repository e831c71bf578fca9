# `restore --from` readmitted a key whose revocation a running node held
Area: backup

**Found by** an independent model tester, in two ways. A depot that was added after the backup had the revocation, and so did the relay, but the restore
took the list of an older depot that had been offline. In the second, the voters died just after the revocation, and the one that restarted had it only as an unapplied entry.

**Cause.** The restore asked only the nodes that the backup or an answer named, and compared only applied lists.
By the code, it also did not ask the followers once a voter had answered, although that voter might have been cut off.

**Fix.** It takes further nodes from the relays' lists, asks every voter and follower, and reads the version of the last list in each log.
It still prefers a voter's list, and exits with 2 if the node with the newest log has a newer one.
The first version named the node with the highest version. A second model tester made that a former leader with an uncommitted change, and the advice readmitted
a revoked key (`TestRestoreDoesNotAdviseAMemberListThatNeverCommitted`).

**Rejected.** The status could have reported that version, but then every poll of a restarted voter would scan its unapplied log.

**Cost.** The backup stream has one more request in protocol version 2. A silent relay or follower delays a restore by 5 s.

**Tests.** `TestRestoreRefusesAListThatIsOlderThanThatOfARelay`, `TestRestoreRefusesAListThatIsOlderThanThatOfAFollower` and `TestMembersVersionIncludesUnappliedEntries`.
