# Compare the replicas continuously
Area: storage

## Problem

Checksums find damage, but not wrong data with valid checksums. [A misplaced value file](bug-misplaced-block.md) of the first release is one
case, and a defect in applying an entry would be another. Only `peerlog verify` found such data, and only if an operator ran it.

## Options

| Option | Result |
|---|---|
| Update a digest while applying | Rejected. It never reads the disk, so it misses wrong bytes there. |
| Each replica compares itself with the voters | Rejected for the regular pass. Each voter would hash its data once for every replica. Hashing 400,000 keys of 1 KB took 6.2 to 7.4 CPU seconds, so one pass an hour over 15 million keys already takes about 7% of a core. |
| The leader logs each check and its result | This was the first design, and it was not built. The system keys have no history, so a replica would have to hash them while it applies the check, which stalls writes. The entries would also reach the log of an idle cluster, and every older follower. |
| The leader asks all full replicas over streams | Chosen. It logs nothing, and each replica hashes once. The leader must dial every follower, and a replica that misses a check waits for the next pass. |

A check has two rounds, because of the system keys. Each replica first scans them. The leader then names a position after all scans, and each replica
takes the keys that changed meanwhile from its log.

## False repairs

A repair of a healthy replica is the main hazard. A replica therefore abstains after any error, timeout or snapshot install, and if its entry at the target has another term.
A sole voter is a majority, but it does not overrule a single follower, whose copy may be the only right one.

The simulation runs a pass every 2 s, and fails on any difference. A build with that pass also ran `leader-changes`, `kill-all` and `power-loss`
on real processes. All 1,196 decided verdicts that replicas received were matches, and none was a dispute. The cost at 15 million keys was not measured.

## Why not at once

A replica with a wrong value and valid checksums has the same files as a right replica of a cluster in which that value was written. So no local check can tell them apart, and each detection needs a message
from another replica, made after the fault. A fault can happen just after any comparison. To find it before the next read, every read would have to fetch the value from a majority.
That would end local and offline reads (P3), and multiply the disk reads of the others. So the interval can be shortened but not removed, and the manual states it as an assumption.

## Value files of version 1

A replica that loads value files without block checksums runs a first pass by itself, and serves nothing until that matches. A file records this state, because the next
checkpoint stores checksums of whatever blocks it found. The voters share their verdicts, so an upgrade hashes each voter's data about once, plus once for each follower.

Three voters and a follower of the first release were stopped, one value file was replaced by another, and all were started with a later build.

| Build | Replaced file | Keys of 1 KB | Read on that node | First write |
|---|---|---|---|---|
| Version 2 | On the follower | 24,000 | Another key's value | 2.1 s |
| This one | On the follower | 24,000 | Right, after a repair, at 3.9 and 4.9 s | 1.1 and 1.3 s |
| This one | On a voter | 80,000 | Right, after a repair, at 5.5 s | 2.8 s |

With one voter, the follower refused the read throughout. The first build reported a dispute when only one of three voters had started, and so delayed the repair by 15 s.
A dispute now needs answers from a majority.

`backup --from-node` and `restore --from-node` copied such files with no comparison. They also opened the store without the record, so a checkpoint during the command let the node itself serve unchecked afterwards.
They now keep the record, and refuse what the node would not serve. If the other voters are lost, nothing is left to compare with, and `--accept-uncompared` takes the last copy as it is.

The first pass waited for the voter's verification, which deadlocked an upgrade after a power loss with one voter far behind. The election needed that voter, which needed a snapshot,
which needed the pass. A run with the first release and a retention of 4 MiB showed it. Voters now run that pass while they are unverified.

The first pass also hashed the member list, which no value file holds. With three founding files that differed in one grant, no hash had a majority, so no voter became ready,
and the member change that would have ended the difference was refused. With two lists, the voter in the minority repaired itself. The first pass now omits the list.
