# `restore --from-node` ignored a survivor that had joined later
Area: backup

**Found by** an independent model tester. One follower was offline while another was added. A restore from the first exited 0 with 1 of 21 keys, although the second was running.

**Cause.** The comparison of logs asked only the nodes of the survivor's own member list.

**Fix.** It also asks those of the relays' newest list, and of a list in the survivor's unapplied log.

**Limit.** A node stays unknown if no reachable node has it in its list.

**Test.** `TestRestoreLearnsOfALaterFollowerFromARelay`.
