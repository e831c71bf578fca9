# One commit for a lock, a claim and a first write
Area: locks

Replaced later: the first write's proxy, by [client-paths](client-paths.md).

## Problem

A dispatch application measured, from site B: 96 ms for a lock with a new lease, 106 ms for a handover, and 225 ms for a new client's
first write. Workers that listed a queue and then claimed its head conflicted in over 80% of their attempts, and one run gave sites A, B
and C 239, 3 and 0 jobs. Each acquisition also scanned its queue twice, so 5,000 waiters stopped all writes for seconds.

## Results

Medians in ms, from A / B / C, with round trips of 20, 30 and 45 ms. The simulated figures come from
`go test -v ./internal/testkit/simulation -run 'WithANewLease|TestHandoverNeeds|FirstWriteOf'`. The others are 15 calls of the Go client on
`peerlog dev --site-rtt 20ms,30ms,45ms`, with both clusters running at once on 32 cores at a load average of 80.

| | Released, `dev` | Now, `dev` | Now, simulated |
|---|---|---|---|
| A put, for comparison | 25 / 45 / 55 | 25 / 24 / 35 | |
| Lock with a new lease | 49 / 95 / 117 | 25 / 26 / 35 | 24 / 24 / 35 |
| Handover within a site | 51 / 94 / 114 | 29 / 32 / 43 | 25 / 25 / 36 |
| Claim with a new lease | | 27 / 28 / 38 | 24 / 24 / 35 |
| First put of a new client | 64 / 188 / 253 | 61 / 63 / 86 | 29 / 39 / 51 |

Early commits halve a write from B. The changes here removed one of the two writes of a lock, and the read round of a handover. The
new client on the released cluster shows the second by itself: its handover in B took 48 ms instead of 94 ms, and its lock 97 ms, because it
falls back to two writes. The first put was the most sensitive to the load, with minimums of 33, 36 and 54 ms.

## Long queues

| Option | Result |
|---|---|
| An index in system keys | It lacks the waiters of version 1, needs a rule for which keys are contenders, and logs one more key for each lock. |
| An index in the leader's memory only | A waiter's read on another node would still scan. |
| A snapshot of the queue for each reader, which can only shrink | etcd's `Mutex` reads just after it joins, so each join would rebuild it. |
| **An index by create index in memory, in the store and in the leader's overlay** | Chosen. |

It answers the query itself, the oldest or newest key of a prefix, so released clients and clientv3 gain too. A prefix is loaded when a
scan finds 32 keys, and dropped at 16. With no loaded prefix, a change costs one comparison. All prefixes share 64 MiB; beyond that a read scans.

`go test ./client -run xxx -bench LockQueue -benchtime 4000x`, one run each at a load average near 80:

| | Waiters | Time to queue | Longest put meanwhile | Each handover |
|---|---|---|---|---|
| Before | 4,000 | 2.5 s | 1,583 ms | 5.6 ms |
| After | 4,000 | 0.7 s | 331 ms | 4.0 ms |
| After | 20,000 | 3.5 s | 880 ms | 5.6 ms |

That put shares its client with a quarter of the joins, and waits behind them. `TestJoinOfALongQueueCostsNoMoreThanOfAShortOne` counts the work.

## The handover

The join returns the newest older key, so a waiter watches it with no read. After its deletion, the waiter reads the queue on its nearest
voter, at that log index or later. The read needs no quorum: it reflects the join, so the cluster was in that state during the call. Skipping
it was rejected, because two watches cannot show that the waiter's own key still existed at the deletion.

My first measurement was 48 ms from B, and I suspected the watch. The event came on time. Ending the waiter's other watch counted as a failure
of that voter, so the read went to another site. Any cancelled watch had that effect on its client for a second.

## Uncontended locks

The join has two operations instead of three, a release has one compare instead of two, and a lock has no goroutine until it is watched or
released. 256 goroutines locked and unlocked their own names for 3 s on three voters of this version, alternately, at a load average near 90:

| Client | Locks per second | Client CPU for each, in µs |
|---|---|---|
| Released | 14,848, 13,949, 16,337, 15,229 | 68, 76, 70, 77 |
| Now | 14,189, 21,683, 13,867, 17,783 | 103, 99, 107, 104 |

The rates are within the noise of that machine. The client still costs more CPU: an attempt has its own goroutine so that it outlives its caller.

## Claims

| Option | Flaw |
|---|---|
| Move the key, and let the lease delete it | A worker that crashes loses its job. |
| Leave the job, and claim the first one that has no claim | Each claim passes over every running job. |
| **Move the key, and keep a copy in a system key, from which it returns** | Chosen. A job's value is logged twice. |

In `TestWorkersOfEverySiteShareAQueue`, four workers in each site completed 47, 49 and 24 of 120 jobs, across a leader kill, each job once.

## Renewals

A renewal needs no entry if the committed deadline is at least the leader's time plus the TTL. With 250 ms of slack that covers only
renewals that follow each other quickly, so it bounds the log rate of one lease, and does nothing for a client that renews after a third of its TTL.
I did not measure its throughput.

Two conditions were not obvious. The deadline must be applied, because a batch in the overlay may never commit. And a majority read succeeds on a
deposed leader too, so the applied term must still be its own afterwards. The slack also made a lease that was renewed just before a backup look newer
than the restore, so the restore time includes it.

| Planted defect, in `experiments/mechanism-removal` | Caught by |
|---|---|
| `renewal-needs-no-full-ttl` | `TestLeaseOutlastsARenewalThatSkipsTheLog`: "the lease ended early after 9 renewals" |
| `renewal-skips-read-round` | `TestCoveredRenewalNeedsAQuorumButNoDisk` |

## The first write

A connection needs TCP, TLS, the hello and a view: four round trips before a request. Sending before the view would still take 80 ms from B. So
a voter of the client's site, which is connected after 4 ms, passes the write on until the leader's connection is up. The leader treats it as the client's
own, with its grants and request ID, so a second attempt at the leader is a duplicate. The etcd API's forwarding did not fit: its sessions belong to the node.

Nothing tells a client which seed is near. Dialing all at once gave 29 ms from B, but doubled the acknowledgement gap in a storm of
clients (see [admission.md](admission.md)). So a write waits 10 ms for the first two seeds, and then dials the rest. In a storm those two are slow, so most
clients will dial all seeds after all.

The write also opens its session, and a delayed duplicate must not open it again after its end.

| Option | Flaw |
|---|---|
| Bound the opening by the cluster time that the client has seen | An idle cluster logs no time, so the common case would be refused. |
| Raise a horizon of client times when a session closes | A short command would refuse those that started just before it. |
| **Remember the ID for 3 minutes, then raise the horizon** | Chosen. A wrong clock costs a write, never a duplicate. |
