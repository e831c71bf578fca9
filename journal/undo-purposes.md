# The log records the purpose of a change
Area: backup

## The problem

`undo` inferred claims from the shape of a transaction: a delete, and then a put of the same value with a lease. Twenty `bug-undo-*` entries refine that
inference. It still took an ordinary move for a claim, and put a stale value back. It could not recognize the cursor of `ConsumeLog` at all, so
`undo --prefix ''` rewound a consumer, and one delivery was billed twice. The leader knows each of these facts when it evaluates the write.

## Options

| Option | Result |
|---|---|
| A new kind of change, or a field in the batch | A follower of version 2 syncs such a batch and then quarantines its replica as corrupt. |
| A suffix on the writer's name | Followers and clients of version 2 would print it. |
| A second system delete in each batch | It works, but the leaf filter, the trim and the backup would each have to carry it, and to say whether it is missing or empty. |
| `ConsumeLog` appends a marker event | No format changes, but every other reader of that range gets events that it has never had. |
| Refuse to revert a write that has also appended an event | It needs no mark, but refuses the common write of a key with its audit event. |
| **Empty spans in the attribution** | Chosen. No log index lies in an empty span, so a node of version 2 stores it and never reports it. Its leaf filter drops it, and the purposes then read as unknown, never as plain. |

The cost is 5 bytes for each batch, and about 12 for each annotated change. An annotation names its key by a hash, and a leaf gets only those of its own keys.

A superseding put carries the claim's log index, so `undo` no longer reads the whole earlier log, or the events of all keys since the selection. The four files
of the inference (about 390 lines) became one of 217, and the check after the write, for a claim that ended meanwhile, is gone: each live claim now has a compare.
A claim that has left the log is found by its create index among the readable keys.

## What stays

- An entry from a leader of version 2 has no purposes. A key that such an entry created is `claim-unknown` unless the whole earlier log rules out a claim. The old inference
  was not kept for those entries, because it is what gave the wrong answer, and they leave the log within its retention.
- The `ConsumeLog` of version 2 marks nothing, and its write equals that of a counter. So the leader marks such a write of a client of version 2 as a *possible* cursor.
  `undo` refuses that key, and a put of a leader of version 2 likewise, if the value is a cursor from the previous one up to the put's own log index. Skipping it would leave a wrong counter in silence.
  A small counter of an old client then needs `--no-old-cursors`.

## Selection by time

`--since 10m` subtracted from the client's clock, so a laptop that was an hour behind deleted routes of 40 minutes ago. The leader's status now has its wall time.
A read that reaches no leader uses the local clock and says so, because a truck must read its log offline. `undo` refuses instead.

`undo` also took every change after the first one that was late enough. One put from a clock that was 30 days ahead made it delete 21 keys, where `log read` showed 2.

| Option | Result |
|---|---|
| Revert exactly the events that `log read` shows | It still deletes the key with the future time, which is three days old. |
| Treat each time as at most that of every later event | Right if the clock was ahead, and wrong if it is now behind. The times alone cannot tell the two apart. |
| **Refuse unless the selected times are one range of the log, and none is in the future** | Chosen. Whenever `undo` acts, it selects what `log read` shows. The error names the index after the step. |

## Progress lines

A cursor of a quiet topic expired although nothing was missed. A progress line by default would reach programs that treat each line as an event, so it needs `--progress`.
