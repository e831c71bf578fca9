# Leader placement
Area: consensus

Replaced later: the placement rule, by [round-trip](round-trip.md).

## Problem

With voters placed 3/2/2 and round trips of 20 (A-B), 30 (A-C) and 45 ms (B-C), a leader in A or B reaches a quorum in 20 ms and
one in C in 30 ms. Averaged over clients in all three sites, the latency floor is 37 ms with the leader in A, 42 ms in B and 55 ms in C.
That difference exceeds the whole budget of 15 ms above the floor.

The first guess was that two of seven elections would end in C. In simulated time only 1 of 100 did, because ties go to the lowest Raft ID
and the test listed C last. With C listed first, which is up to whoever writes the member file, 8 of 30 leaders of an idle cluster
and 9 of 30 of a loaded one were in C, and each stayed there until it failed.

## Options

| Option | Result |
|---|---|
| Nothing; the operator moves the leader | 9 of 30 terms are 10 ms slower for every write. |
| Poorly placed voters campaign later | Not built. To outweigh the 70 ms of jitter, the delay would add at least that to each failover in which the better voters are down or have shorter logs. It also cannot help when a lost site returns. |
| Hand over whenever another voter's smoothed round trip is lower | Not built. The smoothed value includes queueing, and the leader's links are the loaded ones, so each new leader would again look worse than the others. |
| **Hand over once, on base round trips** | 6 of 30 elected leaders were in C, and none remained there. That took 6 handovers, with a longest gap between acknowledgements of 79 ms. The election timer is unchanged. |

The figures are from the simulated cluster of `internal/replication/consensus`, under load, killing the leader 30 times, with the delay cut to 1 s.
The loop that produced them was not kept. The automatic move has not run on real processes; `go test ./internal/replication/consensus -run RemoteLeader`
checks it in simulated time.

## Choice

Each voter reports its quorum round trip in heartbeat responses, computed from the lowest round trip of each connection. An elected
leader hands over when another healthy, current voter has been better by 5 ms and 20% for 5 minutes without interruption.

A leader that was handed its term never moves by itself, and a failed attempt is not repeated in the same term. So each election is
followed by at most one move whatever the measurements do, and an operator who wants the leader near the clients is not overruled.
A handover with no named target, such as at shutdown, also prefers a well placed voter.

Client locations were ignored, so A and B counted as equal. With [one round trip](round-trip.md) they are not: a leader in B costs site C
45 ms instead of 30. That entry describes the rule that replaced this one from cluster version 2 on.

## Successors that have just returned

A handover avoids a voter that returned in the last 3 s, because clients may not have reconnected to it. At first any Raft message counted
as presence. A voter that could send but not receive therefore never looked absent, and one `leader-failure` run handed over to it 0.7 s
after the fault healed: a gap of 391 ms against the usual 57. Now only heartbeat responses count.
