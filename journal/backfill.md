# Backfill of the log
Area: feed

## Problem

A snapshot holds keys. Appended events live only in the log, so every snapshot skipped some. Replacing the voters one by one, as the
runbook says, left a cluster with none of its events. A leaf that was away for 16 s took a snapshot because it was smaller than a replay, and
lost the events of those 16 s. No fault test noticed, because none read appended events back.

History segments let a node keep its old log beside a gap. This entry is about filling the gap.

## Options

| Question | Chosen | Rejected, without being built |
|---|---|---|
| How does a node get skipped events? | It serves the snapshot, and then copies the range over a stream of its own. | Always replay: a leaf's keys would stay stale for the whole backlog, and a new voter would count toward no quorum for an hour. Events inside the snapshot: the same delay, and a follower would still lack the puts that watches need. |
| Who copies the log from before it joined? | Voters | Everyone: 240 nodes times 400 GB. |
| In which order? | A gap from its old end, where watchers wait. A voter's older log newest first, in steps of about 256 MB. | Oldest first: the voter would copy what retention is about to drop, and could not stop at its own limit. |
| How does a source bound its work? | One sender for each member, which take turns of 1 MB. | A few slots: one leaf on a slow link would hold a slot for an hour. |
| How does the leader know that voters are complete? | It asks them when a removal arrives, for at most 1 s. The evaluator decides from the answers. | A logged flag would stay set after a disk is erased. Polling costs traffic all the time for a rare request. A refusal outside the evaluator would not be the request ID's recorded result. |

**When is a gap permanent?** Waiting for every voter lets one dead voter block readers, and its own replacement. A bare majority is too
eager: an erased voter and a lagging one are a majority of three, and would both call themselves complete while the third restarts. The removal
guard keeps a majority complete, so any majority that answers has a complete member, and that member's denial counts at once. After a restart
of all voters none is complete yet, so a majority's denial also counts after 10 s. Only a denial by every voter is final. The others are asked again.

## Rate and cost

`scripts/bench-backfill.sh peerlog 25s 5000 3s`: three voters on one 32-core VM, a log of 1.6 GB, and 5,000 incompressible writes/s. One
voter is erased and copies from the other that does not lead, so every quorum includes an end of the copy. Other jobs kept the load
average at 15 to 19 in the first series and near 90 in the others. The series ran one after the other.

| Throttle | MB/s | p50 during and after the copy, ms | p99 during and after, ms |
|---|---|---|---|
| On | 199, 117, 145 | 2.7 and 2.5; 3.2 and 3.6; 4.0 and 3.2 | 7.8 and 7.7; 8.5 and 8.5; 11.2 and 8.9 |
| Off | 272, 235, 286 | 3.4 and 3.1; 3.5 and 3.2; 3.8 and 3.0 | 8.3 and 8.1; 8.8 and 9.7; 11.5 and 15.0 |
| On | 234, 168, 117 | 3.2 and 3.7; 4.0 and 3.6; 4.1 and 3.1 | 10.2 and 21.5; 13.7 and 12.6; 19.7 and 10.2 |

The throttle pauses each end for as long as it has worked. I expected it to protect the write latency, and these runs do not show that: with
or without it, the copy adds at most 1 ms to the p50, and the p99 moves both ways. This machine has idle cores and reads the log from its page cache. The throttle stays,
because it still fills 1 Gbit/s, and bounds the share of a one-core voter or a slow disk. That case is not measured.

## What failed

- **The first event check could not fail in the simulation.** With the backfill removed, all 28 seeds passed. Retention there is 32 to 256 KB, so every
  log was full within seconds, and a full log excuses a missing old event. A quarter of the seeds now keep the whole log on every replica but one
  follower. With that setting forced on, 17 of 42 seeds fail without the backfill and none with it. `experiments/mechanism-removal/no-backfill.patch` removes it.
- **The leader could be the source of a whole gap.** The best offer is the one that reaches furthest back. After an outage longer than retention, the
  leader's log may start one segment earlier than the others', and it would then have sent all 400 GB. It now sends only the difference.
- **The term does not identify an entry after a forced recovery.** Two histories can have the same term at one index, so the log index is compared too.

## A later measurement

On one busy 32-core VM, an erased voter copies a log of 1.6 GB at 117 to 234 MB/s (6 runs). At 5,000 writes/s, the p50 latency is
2.7 to 4.1 ms during the copy and 2.5 to 3.7 ms after it; the p99 is 8 to 20 ms and 8 to 22 ms. The command is
`scripts/bench-backfill.sh peerlog 25s 5000 3s`.
