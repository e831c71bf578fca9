# The node states what kind of gap a reader has met
Area: clients

**Problem.** Testers found six faults in readers of the log, and each reader had guessed the kind of a gap from a compaction error.
That error stood for an expired start, a range with only appended events, and the jump of a succession. A lost range looked like one that was being copied.

**Decision.** The store answers, and the readers only act.

| Kind of range | Where it is recorded | What a reader does |
|---|---|---|
| Lossless jump | One events-only history entry that covers the skipped indexes, and has a mark | A reader of the log passes it. A watch of keys alone ends, because it may be that of a lock. |
| Expired gap | The floor, or on a leaf the answer of a complete voter | A start at the oldest event begins after it. Any other reader ends. |
| Pending | The list of gaps | A reader waits. A start at the oldest event gets no position meanwhile. |
| Lost | The backfill's last verdict, in memory | A reader ends as unavailable, with the next index. |
| Only events | The segment's flag | A start at the oldest event delivers them, and then ends at the gap. |
| Any other gap | | A reader ends, unless `SkipGapsBefore` names that gap. |

**Options that lost.**

- A system key that lists the lossless jumps. It would outlive the log, and would not reach leaves either. The history entry travels with the backfill and with backups, and expires with its neighbours.
  A leaf needs neither, because its readers ask the voters about each gap.
- A client that starts above the cluster's floor. It needs no new message, but drops the longer log of a depot, which has no gap.
- A step in the manual that rewrites the cursors of a group. A group ends when its first partition reaches the gap, so moving all cursors would skip the events that the others have yet to handle.
- A filter in the reader for the puts that a jump repeats. A reader may resume between the gap and those puts, so the filter would need state. The history omits them instead.

**Cost.** A watch request has one more flag, of protocol version 4. An older node ignores the expired gaps and the pending start, as before.
A start at the oldest event that includes puts makes one more refused request. Jumps of earlier releases have no mark, and stay gaps.
