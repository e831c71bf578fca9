# Who wrote an entry, and when
Area: writes

## The problem

Nothing recorded who wrote a key or when. `member update truck-116 --read ''` gave a truck every key, and appeared in no log.
"Ten minutes ago" could not be turned into a log index. The budget was 3% of a write's log bytes and leader CPU. The batch format
had to stay, because a released follower takes a new kind of change for corruption.

## Where the data goes

| Option | Verdict |
|---|---|
| The value of one system put | My first plan. The value lies in a compressed block, so the leaf filter and every watch would decompress a block that they otherwise skip. A leaf would hold a system key, and snapshots would carry it. |
| The key of one system delete | Chosen. The key is in the metadata, which those readers decode anyway. It never exists, so every replica, a released one included, applies it as nothing. |

| The writer as | Verdict |
|---|---|
| Its public key | 32 bytes, against about 300 for a JSON-like write. Over the budget when each truck has its own key. |
| Its position in the member list | 1 or 2 bytes, but a reader needs the list of that time, which retention may have dropped. |
| Its name, once in a batch, sharing a prefix with the previous name | Chosen. The entry explains itself. The member changes in the log say which key had the name. |

`go test ./internal/format/record -run none -bench AttributionBytes`, with a different writer for each consecutive write:

| Writes in the batch | Writers | Bytes for each write |
|---|---|---|
| 1 | 1 | 24 |
| 30 | 1 | 0.8 |
| 30 | 3 | 2.9 |
| 30 | 240 | 5.8 |
| 400 | 240 | 4.0 |

Encoding 30 writes of 30 names took 9.2 µs with a map that grew, and 5.3 µs once it was sized in advance (one run each, on a busy machine).

## What it costs

The commits before and after "Log each write's writer and time" ran alternately on a 32-core machine that other jobs kept busy.
Each run was `peerlog dev --voters 1 --relays 0` and `peerlog bench --rate N --duration 5s`, with one writer. The bytes are
`peerlog_log_written_bytes_total` for each committed write. The CPU time includes the start and the benchmark's reads.

| Writes/s | Log bytes, before | After | µs of CPU, before | After |
|---|---|---|---|---|
| 30,000 | 316.5, 316.2, 313.8 | 320.3, 313.0, 316.8 | 80, 84, 67 | 85, 63, 68 |
| 200 | 560.6, 559.9, 554.1 | 575.5, 574.0, 576.4 | 1,584, 1,672, 1,945 | 1,648, 1,793, 1,712 |

At 30,000 writes/s the log grows by 0.4%, and by the table above it would grow by 1.8% if every write had another writer. At 200
writes/s nearly every write is a batch of its own, and the 3.1% just misses the budget.

The noise in the CPU time is far above 3%. With three voters (`scripts/bench-local.sh BINARY "--voters 3 --relays 0" --rate 30000
--duration 12s`, load average 97 to 135) the leader took 34.6, 38.3, 63.9 and 51.8 µs for a write before, and 40.2, 65.2, 42.0 and
53.4 µs after. That followed its read and write calls for each write, which the machine's load set. Runs with a like number of calls
(0.40, 0.64, 0.88) give 38.3 against 40.2, 51.8 against 53.4, and 63.9 against 65.2 µs, which is 2 to 5% more. The encoding itself takes
0.01 µs for a write with one writer and 0.18 µs with 30. The two results disagreed, so the comparison was repeated on three otherwise idle 8-core machines.

Each ran three voters under `peerlog dev` and `peerlog bench --rate 30000 --duration 10s --keys 100000`, with four alternating runs of each commit. The leader's mean
CPU for a write went from 67.4 to 68.7, from 75.5 to 75.7 and from 77.4 to 77.6 µs. That is 0.8% in all, so the budget holds.

## Searching by time

A binary search needs ascending times, and wall clocks step back.

| Option | Verdict |
|---|---|
| Log the maximum of the clock and the previous time | One clock that is years ahead would freeze the time of every later entry. |
| Log the true time, and search by its running maximum | Correct, but after that same clock every search becomes a scan. |
| Log where the current run of ascending times began | Chosen. A new leader starts a run, so it needs no stored state. The search reads the end of each run, and gallops backward within those that end late enough. |

A leaf's coalesced batch keeps the last time of each run, without its writer. Entries with no time, and ranges that the node lacks,
are an error if they may be recent enough.

## Member changes

The log already had each new member list, but such an entry had no log index, so no watch could start, resume or end at it. The
difference also needs the previous list, which retention may have dropped. So the leader now appends the differences as events with
an empty topic, which no client can write and no key range holds. Watches, backfill and backups needed no new path.

The cost is that a member change takes a log index. I first guessed that nothing depends on that. The history checker does: a reader
of the whole log must have an event at every index. So an admin's read of the whole log includes the member changes, and the
checker's readers ask for them. Its rule is unchanged.

## A wrong clock and UUIDv7 request IDs

An expired ID's time raised one replicated horizon, below which every UUIDv7 is refused. One ID from a clock that was ahead thus
blocked all IDs until that date. Keeping such an ID until the leader's clock passes it fails if the clock is still wrong a day
later. The expired times are now at most eight ranges. The smallest gap is closed first, and never the one that holds the present.
A horizon that version 1 has already pushed into the future stays, because the times below it are unknown.
