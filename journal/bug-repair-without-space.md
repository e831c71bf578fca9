# A repair never ended on a disk that the log had filled
Area: storage

**Found by** two independent model testers.

**How it showed.** Retention had let the log take nine tenths of the disk. After one damaged byte, the snapshot failed with `no space left on
device`, again and again.

**Cause.** `damaged/` was deleted only once its replacement was readable, so the snapshot had to fit in the remaining tenth.

**Fix.** The node deletes `damaged/` once a peer has begun to send and the rest does not fit. A voter first asks the other voters for a leader, which
has every acknowledged write. The first attempt used the voter's own view of the leader, and never fired: a voter that is catching up knows none.

**Cost.** On such a disk the damaged copy is gone before the new one is complete. A [later fix](bug-repair-deletes-whole-log.md) keeps its newer log.

**Test.** `TestRepairTakesTheSpaceOfTheDamagedReplicaOnlyUnderALeader`.
