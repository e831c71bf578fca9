# The consensus library, and how it is driven
Area: consensus

Replaced later: the driver, by [recovery](recovery.md).

## Problem

Seven voters in three sites must commit 30,000 to 200,000 writes/s, resume within 700 ms of a leader failure, and never
wait in the Raft loop for a disk or a socket. The transport is ours, and so is the log.

## The library

| Option | Numbers (earlier measurements) | Verdict |
|---|---|---|
| Dragonboat v4 | 83,000-97,000 writes/s with in-memory state, 43-46 µs of leader CPU per write | It is a framework around its own transport, log and snapshots, which are the parts that we replace. |
| `go.etcd.io/raft/v3`, one entry per write | 44 µs per write for seven nodes | Too slow. |
| The same, one entry per batch, `AsyncStorageWrites` | 2.5 µs per write with protobuf, 0.84 µs without | Chosen, with our own message codec. |

In a leader's CPU profile the loop, library included, took 7.6% at 30,000 mixed writes/s and 2.9% at 128,000 puts/s (load
average 85 on 32 cores, so only the proportions mean anything). The library's `proto.Clone` of each proposal is the only copy
of entry data between the evaluator and the stream. It was too small to justify a workaround.

## Gaps in the library

Each has a test that fails when the fix is removed; that was checked by removing it.

| Gap | Fix | Test |
|---|---|---|
| `MsgVote` leaves before the candidate's sync, so after a crash it can lead one term twice | It joins the messages that wait for the write | `TestVoteRequestWaitsForCandidateSync` |
| Heartbeats keep a leader whose disk or data lanes are dead | It resigns, and does not campaign until its writes finish and a probe on the data lanes reaches a quorum | `TestLeaderWithStalledDiskIsReplaced`, `TestLeaderWithDeadDataLanesIsReplaced` |
| A sole voter answers `ReadIndex` before committing in its term, with a commit index that a restart has set back | The request waits | `TestSoleVoterReadsItsWritesAfterRestart` |
| Three panics on peer input: a heartbeat commit index, an acknowledged index or a read counter out of range | Checked before `Step` | `TestArbitraryMessagesDoNotPanic`, `TestOutOfRangeResponsesAreDropped` |

The stall rule took two corrections. By design, a leader gives up after 900 ms only while a quorum of others report healthy
disks, because voters on one device stall together and another leader would do no better; otherwise it waits 4.5 s. The first
version also assumed 1 MiB/s to each voter, and a healthy leader on a 40 Mbit/s uplink resigned while a batch was in transfer. Now
the allowance is 1 Mbit/s, granted only while the connections answer pings, and appends are cut at 64 KiB, not 1 MiB.

A third correction: when a member of the quorum died and the next voter was 2 s behind, the leader resigned although that voter was
catching up. A successor would have had to send the same backlog. A healthy leader now restarts the stall timer whenever a voter that
lacks the next entry advances, if a quorum is complete or advancing (`TestLeaderWaitsForALaggingQuorumMemberThatProgresses`). A voter
that has left Raft to catch up through the feed still does not count.

## Elections

The library draws each timeout from 300-600 ms, from a global source, and checks its quorum in fixed windows. We tick it only on
the leader and run the timers ourselves. Gap in acknowledgements over 150 failovers (killed, cut off, or able to send but not
receive), seven voters, 20-45 ms round trips, simulated time, one run per row:

| Timers | Median | p90 | Maximum |
|---|---|---|---|
| Like the library's: 300-600 ms, its quorum check only | 492 ms | 984 ms | 1,160 ms |
| As built, without yielding | 415 ms | 717 ms | 853 ms |
| As built, without resigning | 413 ms | 947 ms | 1,312 ms |
| **As built:** 300-370 ms, yielding, resigning | 413 ms | 474 ms | 804 ms |

- **Yielding.** A narrow timeout alone gives split votes. A pre-candidate that hears a better one (longer log, then lower ID)
  drops its own attempt. It does so only for the first 900 ms, or a best candidate that cannot receive would block everyone.
- **Resigning.** We first relied on the library's quorum check. With real processes, a leader that could send but not receive
  cost 790-1,014 ms: the two timeouts ran one after the other. Now it steps down after 360 ms of silence and says so.
- Timeouts count received ticks, not elapsed time, so a process that wakes from a pause has not timed out.
- Fixed ranks for the timeout were rejected unbuilt: the first rank may lack the longest log, and each miss costs a slot.

With real processes (`chaos --scenario leader-failure --size small`, load average 89) the gap had p90 473 ms in 21 failures, and
at most 110 ms in 9 handovers.

## The log that Raft sees

`raft.Storage` is synchronous, so a lagging voter would make the leader's loop read the disk. The alternative is to prefetch
and fake "temporarily unavailable", which the interface offers only for snapshots. Instead Raft sees only an in-memory tail, and
a voter behind it leaves Raft and follows the feed. That reuses the feed's pacing, resumption and choice of source. The cost:
it cannot vote meanwhile, so with no leader it returns to Raft as soon as no peer has more.

## Messages

- The loop takes a `Ready` after every input, so its copy of the state is always exact. Batching happens in the queues.
- An append that carries only a commit index waits, for at most one tick, for the next append. Acknowledgements are merged
  per loop iteration, and a repeated one is sent once per heartbeat.
- Append responses use the control lane: the follower's data lane to the leader may be full of forwarded requests.
- Each heartbeat response makes the library repeat an unanswered probe with its entries. We send the repeats empty.
- Read rounds overlap, at least 2 ms apart. Not done: merging the rounds of different voters at the leader, or confirming with
  the nearest quorum only. Under a mixed load the transport's readers and writers took 24% of the leader's CPU, client
  traffic included, so this is where to look next.

## Voter changes

The member list in a batch is the only record of the group. The library's own change entries need a protobuf payload, so ours have a
private entry type, and we enforce its two rules ourselves: one change at a time, and no campaign with a committed change unapplied.
Its argument also needs the commit index to be durable with the entries. So a change is applied only after its commit index is synced,
and at start a second change in the log marks the first as committed.
