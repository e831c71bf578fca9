# The documented choice of a survivor lost writes
Area: backup

**Found by** two independent model testers. With five of seven disks lost, the rule "highest `term`, then highest `raft_index`"
selected a survivor with 1 of 101 acknowledged keys. In another case two survivors tied, and only one held the last transaction.

**Cause.** Raft orders logs by their last entries. `term` is the current term, which one heartbeat raises, and `raft_index` is the
applied index, which lags the log after a restart.

**Fix.** `/status` has `last_entry`. `restore --from-node` asks every other voter and follower for it, with the survivor's key, and
refuses if one is newer. It lists the nodes that it could not compare. A stopped survivor cannot be compared, so the procedure starts them all.

**Cost.** A restore from a node waits 5 s for the lost nodes. The fault scenarios that lose a running follower's writes on purpose
pass `--ignore-other-survivors`.

**Test.** `TestRestoreRefusesASurvivorWithAnOlderLog`.
