# Waits, attempts, dead letters and delays
Area: locks

## The problem

A job that crashed its worker returned to the front with no count, so with one worker the queue stopped. In a trial as a dispatch application, 20 jobs caused 1,000 empty claims
from 50 idle workers, and a delay needed a program that polled.

## Waiting

`go test ./client -run xxx -bench IdleWorkers -benchtime 30x` has 300 idle workers in three sites, seven voters and ten jobs a second. A job needs four writes.
These are single runs on 8 cores of a busy machine.

| Design | Writes for each job | Time from the put to the claim, p50 |
|---|---|---|
| Each worker polls once a second | 34 | 20 ms |
| Each worker watches the queue and then claims | 303 | 47 ms |
| **Each node wakes one waiter for each job** | 8 | 39 ms |

Polling is fastest here, because 300 workers make one attempt every 3 ms, and one near the leader wins. It costs 300 writes a second with no job at all, and one worker would wait 500 ms.
The extra writes of the chosen design are the losers that the other sites' voters have woken, and the claim with which a worker finds the queue empty again.

Two designs were not built. With a lock as a turnstile, a burst wakes one worker in two round trips, and a paused holder stops all others for its TTL.
Parking the claim on the leader saves the losers and a round trip, but needs a write that blocks without a time limit, and hands jobs to workers that are gone.
A wait is a watch instead, so it has that stream's grants, limits, reconnection and escape from a voter that is cut off.

The node decides from the keys, not from events. A job also becomes available when an earlier claim of its key ends, which changes nothing in the queue.

### A request ID across a wait

A wait makes several claims, and the first, empty one would use up the ID. So such a claim keeps its outcome only if it gets a job. That alone was wrong: a delayed copy of an empty attempt
took a job after its caller had been told that there was none (`TestLateAttemptOfAnEmptyClaimTakesNoJob`). These claims now also have a session, which records the empty result.

## Attempts

| Option | Result |
|---|---|
| The key's version is the count. | No new state, but an ordinary update would count as an attempt, and readers take version 1 for a creation. |
| A system key of its own | It adds to the revocation of a lease, whose size existing claims have already reserved. |
| **The record of the job's latest claim, which now outlasts the return** | A first attempt keeps the format of version 2. A put or delete of a key with version 1 costs a lookup, once the cluster has had a claim. |

A job becomes a dead letter when a claim finds it exhausted, not when its lease ends. The limit and the prefix then come from a request whose grants were checked.
The move is a write of its own, because `undo` takes the put at a claim's log index for the claimed key. That costs two round trips, only after such a job.

## Delays

| Option | Result |
|---|---|
| The job stays in the queue with a due time. | Each claim skips every delayed job before it. |
| A timer in the system keys moves a plain key. | `undo` of a cancellation or of the release puts back a key that no timer moves. |
| **A claim on a lease that nobody renews** | Quotas, the cluster clock, backups and `undo` already handle it. |

It needed three rules. The removal of a member ends its leases, which would have released its jobs early, so the sweep skips a lease that has only a delayed job. A cancelled delay ends its lease.
A delay does not count as the TTL of a lock, or one job for next year would make a recovery refuse locks that long. A succession restarts every TTL, and so every delay.

A reviewer found a fourth. A put supersedes a delayed job, but its key stayed for the whole delay. It blocked the claim of the newer job, and made `PutDelayed` report a job that would never come.
Such a delay now ends at once.

`Retry` leaves the job in its claimed key. A move to `peerlog-delayed/` would look like a completion to `undo`.
