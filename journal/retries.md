# Client retries and leader following
Area: clients

Replaced later: overload, by [write-queue](write-queue.md); named IDs, by [request-ids-and-quotas](request-ids-and-quotas.md); the first write, by [fewer-round-trips](fewer-round-trips.md).

## Problem

Callers must see no error when the leader is killed, paused, cut off or replaced, or when the client roams, and no write may
apply twice. The same client must give an explicit error within a second on the minority side of a partition. These pull in
opposite directions, because for the first 500 ms an election and a partition look alike. A paused leader is the hard case:
it closes nothing and refuses nothing.

## Finding the new leader

Figures are from `TestWritesResumeWithinOneRoundTripOfANewLeader`, in simulated time with a 20 ms round trip: the time from
the election until all 400 backlogged writes are acknowledged. Each row removes one mechanism and keeps the other.

| Design | Old leader silent | Old leader closed |
|---|---|---|
| Chosen: a stream to every voter; each pushes its view; resend on a new leader | 30 ms | 40 ms |
| No streams to the other voters until one is named leader | 110 ms | 110 ms |
| No resend until the old leader's stream fails | 1,270 ms | 40 ms |

The second row pays four more round trips, which alone breaks the handover target at 45 ms. The third waits for the
transport's 1.5 s silence timeout.

Polling the other voters when responses stall was the first plan, and was not built. With a 75 ms commit across sites, every
lone write looks like a stall, so it would either poll seven voters per write or need a threshold that delays failover.
Pushed views cost nothing while idle. The client ignores the hint in a not-leader error: one source of truth is easier to
test, and the view follows within 10 ms. Only voters, followers and seeds may name a leader, since leaves are not trusted.

A fault scenario then found a handover that took 526 ms, although Raft needed 47: the new leader had just come out of a black
hole, and the client was still waiting on a dial from the outage. Now news of an election restarts the dials to that node and
probes its stalled connections. In `TestNewLeaderIsRedialedAfterItsOutage`, over nine outage lengths, that took the recovery from
145-1,065 ms to 110-130 ms. That is still a whole handshake. Two more runs of that scenario (`--seed 3 --size medium`, load
average above 200) each had one handover in eight above the 190 ms limit, at 443 and 260 ms. In the run that was examined, the
successor had returned 0.9 s earlier. The rest of the fix is for the leader to prefer a successor that has been reachable for longer.

With real processes (`go run ./cmd/chaos --scenario leader-failure --size small`, 7 voters, one run, load average 91 on 32
cores): 20 leader failures had acknowledgement gaps of p50 414 ms, p90 486 ms and at most 869 ms; 9 handovers p50 57 ms and
at most 130 ms; no write failed.

## Giving up

The first version had one bound, 5 s from the first failure. A silent address change takes about 1.5 s to detect, so the
bound cannot be 1 s, and the minority target was missed by a factor of five. Now a voter's view says when it has no leader and
reaches no majority. If every responsive voter has said so for 100 ms, requests that need a quorum fail 700 ms after they
start. One isolated voter does not cut an election short, because the others contradict it. In
`chaos --scenario minority-partition --size small` (one run, load average 80), 240 forwarded etcd writes were refused after
p50 823 ms and at most 861 ms with a bound of 800 ms, and at `--size large` after at most 759 ms with 700 ms. The cost: a client that reaches only a minority no longer rides out a 2 s partition unless it
sets `retry_timeout`.

A wrong guess: the first sign of a stall started the retry timeout. A 1 MiB put on a 2 Mbit/s link then failed, because its
upload outlasted the timeout and one late frame was taken for proof. Now an attempt in flight expires only after the node
has been silent for the whole timeout. Messages are split into 32 KiB frames, and a node with pending requests sends a
heartbeat, so that a long transfer shows progress in both directions. The client's clock advances at most 250 ms per tick, so
that its own pause expires nothing.

## Request IDs

| Option | Cost | Used by |
|---|---|---|
| Session and sequence | One commit to open; outcomes are discarded as soon as the client has them | The Go client, and nodes that forward etcd writes |
| UUIDv7 name | No set-up; one record for 24 hours, of at most 2 million | The CLI, where a session would triple the commits |

At 30,000 writes/s, names would reach that cap in 67 s. A call takes a new session only if none of its attempts is unknown.
The client drops a session after 5 idle minutes, half of the leader's limit: otherwise a first write after a long idle period
could lose its response and then learn only that its session had expired. If one stuck call fills the session's window of
262,144 outcomes, new calls go to a new session instead of waiting behind it.

## Overload

In `TestOverloadShrinksTheWindow`, 4,000 writes go to a leader that holds 200 at a time. With only a backoff per call, it sent
45,400 refusals. With a window that shrinks to the number of calls that the leader accepted and grows 3% per tick, it sent
4,383, of which 3,800 are the first burst. The window grows by time and not by responses, so blocked calls cannot stall it.
Lease renewals bypass the window and the byte limit; otherwise a client's own backlog could cost it its locks.

## Locks run in the client

The leader can run the lock recipe for a caller, but it must withdraw the waiter when the stream ends, so a roaming truck
would lose its position. The client runs the same code against the leader instead. An uncontended lock is one write either
way; a waiter costs two watch streams. The cluster cannot tell two goroutines of one lease apart, so the client queues them.

## Throughput

`go test ./internal/network/rpc -run '^$' -bench Pipelined -benchtime 1000000x -cpu 4,32` runs the client and the native front end in
one process, over TLS on loopback, with 1 KB puts, 8,192 in flight and a backend that answers at once. Three runs each, at a
load average of 69-77 on 32 cores:

| `GOMAXPROCS` | Writes/s | CPU per write, both ends |
|---|---|---|
| 4 | 286,000-318,000 | 9.6-10.4 µs |
| 32 | 239,000-263,000 | 13.1-15.8 µs |

In a profile the busiest goroutine, the node's reader, takes 1.8 µs per write, and the submitting one 1.4 µs, so the pipeline
should reach about 550,000/s on idle cores. That was not measured. The heap is small here and garbage collection is frequent:
at `-cpu 8`, `GOGC=800` gave 305,000-332,000 against 209,000-248,000. Pooling the encoded request would remove about a quarter
of the garbage. It was not built, because a buffer can be reused only once no writer can still be reading it, and a retry or a
cancellation makes that hard to prove.
