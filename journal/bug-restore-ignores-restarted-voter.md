# `restore --from` readmitted a key whose revocation a restarted voter held
Area: backup

**Found by** an independent model tester. The only surviving voter had rebooted. The restore took the older list of a follower, and the revoked key wrote to the new cluster.

**Cause.** Such a voter refuses reads until it has caught up with a leader, and the refusal counted as silence.

**Fix.** The restore also reads each node's status. If the newest version is on a node that refuses the read, it exits with 2 and names that node for `--members-from-node`.

**Test.** `TestRestoreNamesARestartedVoterWithANewerMemberList`.
