# Recovery by succession
Area: consensus

## The problem

After a lost quorum there were two tools, and each had a fault.

- `--force-recovery` kept the cluster ID, so it could issue lost log indexes and fencing tokens again. Three known issues came from it.
- `restore` was safe, but made a new cluster. With seven voters it brought them back in 21 s. The depot and the truck then exited, and each needed a new `cluster_id`
  and an erased directory. A truck behind NAT cannot be given either.

`restore --from` also took the members from a running depot at log index 1,003, restored index 2, and printed no warning. It now refuses.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| The successor's identity | A generation number in the hello. Links, address records and removal notices are signed with the cluster ID, so each would need the number too. | A new ID on the wire, derived from the plan. Files keep the configured ID. Version 2 already refuses another ID. |
| Its first voters | The source alone, with the others as learners. An image of a sole voter can start a second history. | All survivors, each with the first state before it starts Raft. |
| The jump of the log index | An ordinary entry in the live log. Followers would replay it, and a watch would pass the lost writes with no error, because a leaf's merged entries jump too. | A snapshot, with the entries as history behind an events-only entry. Readers already report that as a gap, and a snapshot omits the values that the receiver holds. |
| The base | Named in the plan. The log of a working cluster moves between the survey and the retirement. | Each participant signs its log end after it has stopped. The newest is the base. |
| The recover grant | A new field of the member entry. Followers of version 2 receive the same log entries, and refuse it. | A reserved write prefix. If nobody has it, admin clients do: otherwise no upgraded cluster could be recovered. |
| A client | A second transport and request layer, swapped in. Orders, leases and watches hold pointers to the first. | The transport changes its ID in place. A node restarts its instance instead, because it must check its replica. |

## What the model changed

`models/succession` calls the real rules. It explores eight scenarios, the largest with 41,697 states, in about 2 s. Each weakened rule gives a counterexample.
These four are corrections of the rules as first written. I found them while writing the model's scenarios, and the model confirms each.

| The first rule | Counterexample | The rule now |
|---|---|---|
| Voter links carry the recover grant. | A link exists only for a voter change. A node that is offline while the signer gets the grant never adopts. | A known voter's endorsement counts too, if its member list is newer than the node's. Without that condition, a voter that has missed a removal vouches for the removed signer. |
| No node adopts while its voters have a leader. | The voters of an old majority have a leader, and wait for each other for good. | A voter ignores the leader. Every node waits for a voter that refuses and has a newer list; without that, a removed signer stops each lagging voter. |
| A node adopts neither of two that conflict. | The old majority that both leave out continues as a third cluster. | A voter that either leaves out stops. |
| (none) | A voter endorses a repeated recovery, and then receives the first one's succession and starts it. | A retired node adopts only what contains or supersedes its plan. |

The model has no disks and no Raft. `TestFoundingResumesAfterAPowerLossAtEveryOperation` covers the source's disk.

## Wrong guesses

- I expected the backfill to bring the voters the newest events. It asks only voters. With a follower as the source, the first run on real processes left the last
  event on that follower alone, and the voter reported it as compacted. A founding voter now copies that part of the log before it starts.
- I took the newest log for the longest. With a follower that had joined late as the source, the voters lacked 20 of 39 events that another running follower held,
  and the first floor rose above them. The plan now names such followers, and the founding voters fill their gaps from them. They do not retire, so they cannot become the source.
- I expected every old voter to hear of the successor by dialing it. The voters of a superseded successor dial only each other, so the command now dials each seed.
- I counted a relay's log index as newer data. It moves only with the member list, which has its own check.

## Measurements

The chaos scenario `succession`, at size small, on a shared 32-core machine with a load average above 200: seven voters in three sites, two relays, three followers and three leaves,
8 MiB of data, 500 writes/s. Four voters were killed. In one run the command took 3.9 s, and the running fleet had caught up after 4.7 s. No acknowledged write was lost.

Five voters on loopback with 89,000 keys and a data directory of 288 MB, of which two survived: the command took 9.1 s under the same machine load, and a follower then copied 5.5 MB.
A second run killed a survivor eight times while the command ran, and ended with equal hashes. Gigabytes were not measured. The source copies its live data twice, and each other voter reads its own once.
