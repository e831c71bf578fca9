# Four faults of recovery that remain
Area: consensus

An independent model tester showed each with real processes. For each there are two runs in which a node gets the same input. A promise fixes what it must do in one, and that is the fault in the other.

## A voter that returns with its old disk and its old marker

Of three voters, the second is rolled back with its marker, the first is down, and the third was down during the last write. That write is lost.

A marker that is restored as a file [is now detected](bug-restored-marker.md), by its times. What remains is a rollback that keeps those times: a memory snapshot, a snapshot of the file system with the marker, or `cp -p` onto the existing file.

Compare a run in which the write was never sent, and the second voter was only paused or killed. It has the same memory, disk, marker and boot ID in the two runs, and so has the third.
A connected majority must keep writing in the second run, so it does in the first, and it cannot know of the write.

| Option | Why it is no fix |
|---|---|
| Distrust the marker after a jump of the wall clock against the monotonic one. | A machine that was only suspended, or whose clock was corrected, sees the same jump. The write is lost only if the voter completes a bare quorum, and that is just when distrust would stop a working cluster. So a rule that never removes a quorum prevents no loss. |
| Treat every restart as a reboot. | Two killed processes of three would then stop the cluster until the third returns. It still misses the resumed process. |
| A counter outside the machine | It would decide the case, but peerlog would depend on a TPM or on the hypervisor. |

## A follower's reads on its earlier machine

A follower moves to a second machine, serves a newer value there, and returns to the first, which has not rebooted. The first machine has the original disk and marker, so no file shows anything.
In the other run the process was only stopped for that time. The manual promises that it then answers local reads with no contact, so it answers in both runs. With `trust_disk_offline`, the same holds for an old disk after a reboot.

A node could first wait for a quorum whenever it can reach one. But it cannot tell a slow link from none, so a partition that outlasts its timeout restores the fault, and each restart would refuse reads for that timeout or for a whole catch-up.
The Go client is not affected, because it sends the highest index that it has seen.

## A lost lock with a longer TTL than any before it

[The entry on lost locks](lost-locks.md#what-no-rule-can-do) shows that the successor needs a bound from outside the lost writes. The survivor has the same log whether they had a lock of any TTL or none.
So a finite embargo is safe only if something bounds what the lost cluster could grant:

| Bound | Why it is no fix |
|---|---|
| A replicated limit on TTLs | Its rise can be among the lost writes too, and any node that has missed it may be the survivor. |
| A limit that never rises | It is the length of every embargo, and refuses the TTLs that programs use today. |
| A limit that rises only as fast as time passes | The survivor could then bound it by its own lag. But the first lock of 5 minutes would wait 4 minutes for its grant, in a healthy cluster, and the lag of a rebooted survivor needs synchronized clocks. |
| The holder gives up a lock after a minute without contact | That ends a lease early. |

So `--lock-ttl` remains the bound. The fencing token of the new holder is higher in any case, so a guarded write of the old one fails.

## A removed recovery key that founds a successor

Nodes that are cut off have the same input whether the other side has removed the key or is really lost. So no rule keeps them from following that key during the partition.

I had thought that they could return to the parent afterwards, on a proof of the removal from a majority of its voters. But compare these two runs:

1. An admin removes a recovery key while some nodes are cut off. A thief of that key makes a successor of those nodes. The partition heals.
2. An admin replaces the recovery key while some nodes are cut off, and the other voters then fail. The survivors know only the old key, so the operator recovers with it, and works for a week. Someone starts the old voters again.

Every node has the same messages and signatures in the same order, and only the holder of the key differs. A return is right in the first run. In the second it discards a week of acknowledged writes, and a stop ends a rightful cluster.
So no rule of the nodes decides it, and an operator must. That decision is the erasure of the nodes which followed the key. The parent's voters are unaffected meanwhile.

A command could replace that erasure. It would need nodes and clients that move back to an earlier cluster ID, and a path to them, although they dial only the thief's voters. It is not built.
