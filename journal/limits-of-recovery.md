# Three faults of recovery that remain
Area: consensus

An independent model tester showed each with real processes. In each, a node gets the same input in a run with the fault and in a run without it.

## A voter that returns with its old disk and its old marker

Of three voters, the second is rolled back with its marker, the first is down, and the third was down during the last write. That write is lost.

Compare a run in which the write was never sent, and the processes of the second and third voters were only killed. Both voters have the same disks, markers and boot IDs in the two runs.
A connected majority must keep writing in the second run, so it does in the first, and it cannot know of the write.

| Option | Why it is no fix |
|---|---|
| Distrust the marker after a jump of the clock. | The tester's rollback moves no clock. A resumed memory snapshot also resumes the process, which reads no marker, and its clock jumps only once it is corrected. |
| Treat every restart as a reboot. | Two killed processes of three would then stop the cluster until the third returns. It still misses the resumed process. |
| A counter outside the machine | It would decide the case, but peerlog would depend on a TPM or on the hypervisor. |

## A lost lock with a longer TTL than any before it

[The entry on lost locks](lost-locks.md#what-no-rule-can-do) shows that the successor needs a bound from outside the lost writes. A replicated limit is one only if it never rises,
because the rise can be among the lost writes too, and any node that has missed it may be the survivor. A fixed limit is the length of every embargo. So `--lock-ttl` remains the bound.

## A removed recovery key that founds a successor

Nodes that are cut off have the same input whether the other side has removed the key or is really lost. So no rule keeps them from following that key during the partition.

After the partition they could learn of the removal, and return to the parent. **That part is possible, and is not built.** It needs three things that the model does not have yet:

- A proof from a majority of the parent's voters, because one stolen voter's key must not end a rightful successor.
- A rule for a removal that came after a rightful succession, by an old majority that ran behind a partition. The nodes cannot order the two, so one side's writes are lost either way.
- A return to an earlier cluster ID for nodes and clients, which today move only forwards.

Until then, the parent's voters are unaffected, and the nodes that followed the key must be erased.
