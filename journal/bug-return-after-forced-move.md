# A voter that moved in a forced recovery starts a second history when it returns
Area: consensus

**Open.** The case is `return_after_forced_move`.

**Found by** an independent model tester, with three voters and with seven. A was down. B moved to another machine with its intact disk, and needed `--force-recovery`.
B and C acknowledged 20 writes. Then C was down, and B returned to its first disk and marker beside A, which had not caught up. They lost the 20 writes.

**Cause.** An [outdated marker](bug-outdated-marker.md) is detected because a majority of the other voters holds the later start of its key. A forced recovery commits that start
on a bare majority that includes the moved voter. So it leaves no tolerance for an old disk until one more voter has caught up.

**No rule can fix it.** Neither A nor B's first machine receives a message after the move. Their disks and markers are therefore the same as if both had only been killed,
and in that case they must resume without C.

| Option | Why it fails |
|---|---|
| Commit the start only on a majority of the other voters | That is the recovery quorum, whose absence is the reason for forcing. |
| Let markers expire | A move takes seconds, and voters that were merely stopped for longer would need a recovery quorum. |
| Refuse to force a disk that has changed machines | A dead machine is the usual reason for the move, and the only remedy left would be a restore. Containers and cloned images also have no dependable machine ID. |

**What is covered.** A reboot of the first machine voids its marker, and so does erasing its copy. The recovery steps now say so.
