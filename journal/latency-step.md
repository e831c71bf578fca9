# A step in latency, and BBR
Area: consensus

## The problem

With 150 ms added to every packet towards the leader, at 3,000 writes/s of 1 KB, the throughput fell to 15% and a fifth of the writes were refused. The leader decided
on time to [hand over](slow-leader.md), but in 11 of 15 runs its successor did not get the whole log within 900 ms. The simulation never showed it.

The first guesses were the congestion detector, which does take the step for a full uplink, and the commit window. A trace of the unacknowledged bytes for each voter refuted both:
the entries were in the sockets. The connections within the leader's site carried about 200 KB/s, those to site B 700 KB/s, and only those to C kept up.

BBR's window is twice the delivery rate times the lowest round trip of the last 10 s. If the round trip is more than twice that, the window lowers the rate, and the
rate lowers the window. So the shorter a path was, the worse it collapses. Clients' connections to the leader have the same problem.

## Options

| Option | Result |
|---|---|
| A longer timeout for the handover | Not built. Writes stop meanwhile, and it leaves the refusals of the first 4 s. |
| Restart BBR, as [against its probes](packet-loss.md) | Not built. It starts from the kernel's minimum, which lasts for 5 minutes. |
| Dial again | Not built. Raft would send everything in flight again, over a connection in slow start. |
| **Use Reno while the round trip is twice BBR's minimum and 60 ms above it, and data waits** | Below. Every process may select Reno. Restarting BBR first clears the slow-start threshold; otherwise the window would grow by one packet in each round trip. |

It applies only to direct connections among voters and clients. A truck's round trip rises with its own queue, which Reno would lengthen.
If Reno has a backlog for 2 s and loses a packet, BBR returns, and measures the path again within 10 s. Only a unit test covers that case.

## Results

Kernel TCP between network namespaces on a quiet 32-core machine, old and new alternately in three rounds. The delay lasts for 8 s.

| Writes/s | Runs of each build | Handover before | After | Writes refused before | After |
|---|---|---|---|---|---|
| 3,000 | 9 | 3.8 to 4.6 s in six, and none in three | 3.7 to 3.9 s | 21 to 71% in eight, and none in one | None |
| 15,000 | 3 | 3.8 to 4.0 s | 3.7 s | 13 to 15% | None |

In one run at 20,000 writes/s on a busy machine, the handover took 4.5 s and 6% were refused. That rate needs 3.4 MB in flight, which is near the kernel's limit for a send buffer.
