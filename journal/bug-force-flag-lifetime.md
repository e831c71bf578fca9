# `--force-recovery` ended too late or too early
Area: consensus

**Found by** an independent model tester, on real processes.

**Symptom.** A forced voter that had rejoined a healthy cluster kept the permission, and a later power loss with one old disk lost a write.
In the other direction, a forced leader resigned after 370 ms if one elector had to catch up, and no second election followed.

**Cause.** Only a role change in Raft cleared the flag. A voter that copies has none, and a new leader has one before it has committed anything.

**Fix.** A leader marks its heartbeats and reports while it still depends on a forced quorum. A voter drops the permission at the first heartbeat or report of a leader without that mark.

**Cost.** None. Version 1 ignores the mark.

**Test.** The last two cases of `core/testdata/forced_recovery.txt`.
