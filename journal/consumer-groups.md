# Consumers commit in a pipeline, and a group is one consumer for each partition
Area: clients

## The problem

`ConsumeLog` made one blocking write for each event that had operations. A trial as a dispatch application got 14 events/s that way, on two busy cores, against 21,000/s with no operations.
A second instance ended with `ErrCompareFailed`. Eight hand-made partitions reached 78/s, and each received every event. The pattern `truck/*/done/` silently matched nothing.

## Commits

The pipeline [is now an option](consumer-commit-default.md), and [its commits compare a run ID](bug-consumers-share-cursor.md).

`go test ./client -run xxx -bench 'ConsumerBacklog|Group' -benchtime 200000x` has seven voters in three sites, with round trips of 20, 30 and 45 ms, on one machine with 32 cores.
Each event of 1 KB causes a put of 1 KB, and the benchmark checks that every key has version 1. The old and the new code ran alternately.

| Design | Events/s, three runs |
|---|---|
| One blocking write for each event (200 events) | 43, 43, 43 |
| **Batches in a pipeline** | 75,800, 101,200, 99,600 |
| The same in a group of three members in three sites | 88,000, 93,900, 92,200 |
| That group beside a producer of 30,000/s, from its first event to the last invoice | 29,550, 29,590, 29,580 |

Each part by itself, alternately, with 40,000 events on 8 cores of a shared machine:

| Design | Events/s, three runs |
|---|---|
| Batches of up to 256 KiB, with one in flight | 7,500, 7,400, 7,600 |
| The pipeline, with one transaction for each event | 60,200, 59,200, 55,000 |
| Both | 65,400, 66,500, 65,800 |

Batches alone would have missed the target of 30,000/s. They add a tenth to the pipeline, and save a put of the cursor for each event.

A transaction cannot name its predecessor's log index before that has committed. So it requires the predecessor's cursor as the *value* of the key, and all use one `Order`.
After a failure, the later ones then change nothing. The pipeline also serves effects that all write one key, which cannot share a transaction.

### What batching would have broken

Each of these worked with one write for each event, and would have given a wrong result with no error.

| Case | Options | Decision |
|---|---|---|
| The handler reads a total and returns a put of it. | A new handler type leaves `ConsumeLog` slow. Calling the handler again repeats its other effects. Waiting at every read slows the lookup of a price. | A blocking call of the same client waits if it uses a key that an uncommitted effect writes. |
| A nested compare reads the key of an earlier effect. A transaction evaluates all compares first. | | That effect starts a new transaction. |
| The handler reuses its buffer. | | The operations are copied. |
| One effect is refused, or the cluster has a lower `max_request_bytes`. | Failing the batch stops the consumer before the bad event, at the same position after each restart. | The batch is halved until the refusal names one event. |

Another `Client`, a mirror and the command of `peerlog consume` do not wait, and the manual says so.

The first test of the second case passed without its mechanism: its effects also wrote one key twice, and the halving repaired that. The first test of the owner's guard passed
without it too, because a member that is cut off abandons its writes. The present tests fail when either is removed.

## Groups

| Question | Options | Decision |
|---|---|---|
| Who assigns partitions? | A coordinator on the leader adds a protocol and state to fail over. Hashing the member list needs no owner key, but two members then handle a partition during each change. | Each member computes equal shares from a mirror of the leased keys, and keeps what it has. An owner commits its effects and then deletes its key, so a join repeats no event. |
| Who filters? | In the client, 16 partitions transfer every event 16 times. One watch for all partitions of a member needs a common position, and counts the events of a transaction differently after each change. | The node filters, with one watch for each partition. It needs protocol version 3. |
| Which patterns? | A general wildcard backtracks, and the filter runs where one node dispatches the events of all watchers. | `*` ends a segment, so a match is linear. |
| How does the leader find groups? | A registry in the system keys is a new request and a new quota. | One prefix, `peerlog-group/`, under ordinary grants. The scan is bounded. |

Exactly-once delivery does not rest on the assignment: every commit compares the owner key and the cursor. In `groups-and-jobs` at the large size, 53,016 deliveries took 53,109 calls of the handler, and each applied once.

## The alert

Lag in log indexes says nothing about expiry, since entries differ in size and a restore skips indexes. The leader measures the bytes after the oldest cursor, as a part of the retention.
The first threshold was 50%. That was a wrong guess: a cursor expired at 5 of 8 MiB, because the log is dropped in segments and only promises half of the retention. The alert fires at 30%.
