# Voters that lag
Area: clients

## Problem

In the first release a voter with syncs of 250 ms served reads and etcd writes in 400 to 530 ms, and one that was 11 s behind reported that it was ready.

## Options

| Measure of lag | Result |
|---|---|
| The time of a periodic linearizable read | Not built. It is absolute: an election, or a slow disk on every voter, would make all of them not ready. |
| Each voter asks the others for their applied index | Not built. It adds about 1,700 messages a second to an idle cluster of seven. |
| **The applied index against the commit index of 125 ms ago** | Chosen. A voter whose appends are late does not know the commit index, so the leader makes the same check on synced positions, plus the round trip, and sends a notice. A healthy cluster sends nothing. |

There are two levels. Clients hear of any evidence at once and for 1 s, because moving a read is cheap. Readiness needs evidence that spans 1 s.

An etcd client cannot be told to leave. Its voter waits at most 50 ms for its own apply instead of 1 s, and not at all once it lags. Later serializable reads
get that index as their minimum. Point reads go to another voter.

## Results

The longest call in ms when both voters of B have the fault, in simulated time, with a threshold of 150 ms (`go test -v -run ClientsLeaveALaggingVoter ./internal/testkit/simulation`):

| Fault | Go write | Read with `node` set | Watch event | etcd write |
|---|---|---|---|---|
| Syncs of 250 ms | 55-57 | 251-276 | 246-276 | 106; 305 with a wait of 250 ms for the apply |
| The leader's link to them carries too little | 55-57 | 243-307 | 240-382 | 144-430 |

I lowered the threshold to 125 ms for the last figure. In the second row the voter's forwarder uses a [tunnel](client-paths.md), because the leader's replies share a connection with the appends.

## What failed

- A forwarded read could be followed by an older local read on the same voter, once that voter was in a minority. Local reads now wait for the index of every forwarded read.
- With one unbounded queue on the voter's whole downlink, etcd writes through it still timed out in the simulation: every reply, and the request itself, waits in that queue.
  Only a load balancer that follows `/readyz`, or a leader that does not fill the queue, helps there. I measured that once, before the leader paced a backlog.
- An etcd watch stays on a voter that lags.
