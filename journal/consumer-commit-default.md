# A consumer commits each effect before the next event, unless it asks for batches
Area: clients

## The problem

[The pipeline](consumer-groups.md#commits) made every consumer fast, and made its correctness depend on a condition that no error reveals: the handler must use
only certain calls of one `Client`. Independent model testers broke it in three ways, [with a second client](bug-consumer-second-client.md),
[with calls that did not wait](bug-handler-call-overtakes-effect.md) and [after a failed commit](bug-consumer-reads-after-failed-commit.md).

## Options

| Option | Result |
|---|---|
| Let the clients of one process share their pending effects. | It does not cover a mirror, an etcd client, a service that the handler calls, or the command of `peerlog consume`. |
| Make every blocking write wait for all pending effects. | It needs no index of compares. But one failed commit would then fail the unrelated writes of the same client. |
| **Commit before the next event, and make the pipeline an option.** | No handler can miss an effect by default. With `WithBatchedCommits`, a call waits for the effects that conflict with it. |

An event with no operations waits for nothing in either mode.

## The cost

`go test ./client -run xxx -bench 'Unbatched|Backlog'` has seven voters with round trips of 20, 30 and 45 ms, and a put of 1 KB for each event.
The four cases ran alternately, on 32 cores with a load average of 260 to 410 from other work. So the batched figures are far below the 76,000 to 101,000 of an idle machine.

| Consumer | Default, events/s | `WithBatchedCommits`, events/s |
|---|---|---|
| `ConsumeLog` | 39, 32, 33 | 28,000, 9,800, 16,100 |
| A group of three members with 16 partitions | 341, 332, 250 | 21,600, 17,100, 16,600 |

The default is bound by one commit for each event and partition, as in the release before the pipeline, which reached 43 events/s.

The scenario `groups-and-jobs` failed with the new default: at 1,000 events a second, half of them for one key, only 6,249 of 8,791 were handled within its minute.
It now passes `WithBatchedCommits`, as such an application must, with the same load, faults and limits. The new scenario `unbatched-groups` runs the default at 100 events a second.
