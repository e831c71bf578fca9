# A leader whose disk hung in a read was never replaced
Area: consensus

**Found by** an independent model tester, with a FUSE file system under real processes.

**Symptom.** After a compare of a value that was in no cache, no write of any client succeeded, while `status` showed seven healthy voters.

**Cause.** One goroutine evaluates writes, and reads values from the disk. While it was blocked it proposed nothing, and stall detection ran only while an entry was unapplied.

**Fix.** The evaluator's reads toggle a counter that consensus samples at each tick. A read that does not return counts as a stalled write does: the leader steps down after about 1 s,
does not campaign, and refuses new writes. After 3 s `/readyz` fails. A scan counts as one read for each key, so a long evaluation is no stall.

**Cost.** Two atomic additions for each read of the evaluator. Writes that the blocked evaluator has already taken get no reply from that voter, and their clients repeat them at the new leader.

**Test.** `TestLeaderWithHungReadIsReplaced` in the simulation.
