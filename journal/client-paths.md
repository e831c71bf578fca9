# Tunnels to the leader
Area: clients

## Problem

A client had one path for writes. In the first release, a failed link between its site and the leader's stalled it for 2.5 s with relays, and until
the repair without them. It waited 400 ms, then dialed the dead address and each relay in turn, although it had connections to six other voters.

## Options

| Option | Result |
|---|---|
| A standby connection through a relay | Not built. It needs a relay, and costs one circuit for each client. |
| A voter passes on each request, as it did for a new client's first write | Rejected by reading. The voter's forwarder retries and reorders, so it cannot keep an `Order`. It drops early outcomes, puts all of its clients into one flow of the leader's queue, and cannot carry a write that is already forwarded. |
| **A voter copies the frames of a whole request stream** | Chosen. The leader serves a tunnel with the code of a direct stream. It replaced the proxy of the first write. |

Tunnels open on demand, through every voter at once, because the voters of the client's site may be cut off with it. That takes one round trip.

## Detection

A timeout alone cannot tell a failed path from a slow leader, and resending to a slow leader doubles its load. So silence causes a ping, an unanswered
ping causes the tunnels, and only a tunnel that answers moves writes. A call moves at most twice, in case its own upload delays the pong.

## Results

The longest write of a client in B in ms, in simulated time, from `go test -v -run FailedPath ./internal/testkit/simulation`. Ordered writes, renewals and locks are within 30 ms of it.

| Fault | First version | Shorter wait for a pong, and all paths pinged together |
|---|---|---|
| The client is cut from the leader, either way or flapping | 218-229 | 188-199 |
| A and B are cut, no relay | 338 | 307-309 |
| The same, flapping | 388-396 | 276-358 |
| Flapping, with a relay | 416 | 279-356 |

With real processes (`chaos --scenario bad-paths --size medium`, three seeds, on a shared machine with a load average of 130), the longest writes were
181-185 ms for lost replies, 302-317 ms for the cut between sites, and 310-341 ms for flapping. The first version had 436 ms for flapping, in one run.

## What failed

- With flapping, the client went from a dead tunnel to the direct link, which had failed at the same moment. A path now counts only after a new pong.
- A linearizable read took 593 ms when A and B were cut: it waited 250 ms at each voter of B. A read that one voter has held now leaves the site: 333 ms.
  My first test for "the site" was "nearer than the leader". That is every voter while the leader is disconnected, and `bad-paths` showed 546 ms.
- A refusal for a missing lease became "unknown" when the write had moved. The session records that refusal for every attempt, so it is now "not applied".
- On a starved machine a pause of 75 ms moved a write, whose refusal was then reported as unknown. Writes in flight now move only after 180 ms of silence.
  The figures above are from before that change.

## Not covered

A path that is slow but never silent keeps its writes. The client does not return to a direct connection that uses a relay, for that reason.
