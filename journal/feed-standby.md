# A standby for busy leaves, and the sources of followers
Area: feed

Replaced later: the figures of the mass redial, by [leaf-syncs](leaf-syncs.md).

**Problem.** On 33 machines the median leaf's lag p99 was 164 ms, against a target of 150. In an earlier run, three stalls of about 0.5 s made five leaves late,
because a leaf had no second source. Followers were late mostly in their own catch-up. All real-time figures below are from one 32-core VM with a load average
of 130 to 300, on six to ten cores that had priority. None of this has run on separate machines.

## The budget of a leaf's lag

The benchmark judges a leaf by its log index. This budget is computed from the constants, and its sum matches the 164 ms.

| Part | Before | A busy leaf now |
|---|---|---|
| The link, one way | 40 ms | 40 ms |
| The wait for a message without changes | up to 100 ms, plus a scan of 25 | up to 25 ms |
| Or the wait for a message with changes | up to 50 ms | up to 25 ms |
| Sync and apply | a few ms | the same |

The earlier change from 80 to 50 ms could not help much: most leaves get fewer than 40 writes a second, so their p99 came from the messages without changes.
The price is up to 40 syncs a second instead of 20. The limiter for changes is deleted.

## A second source

| Option | Verdict |
|---|---|
| Search after 100 ms of silence | Not built. A handshake and a join take four round trips of 80 ms. |
| A silent second stream, started when the entries' cluster time falls behind the local clock | Not built. It sends less, but needs its own rules for an idle cluster and for elections. |
| A paused stream with announcements, as between followers, only while the leaf is busy | Chosen. The selector, the grants and the history check are the same code. |

- **The leaf decides that it is busy**, and tells its upstream. If each end estimated that, a standby's announcements could run ahead of an upstream that
  still sends its index every 100 ms, and the leaf would switch back and forth.
- **Entries overlap in part**, because each voter coalesces at its own boundaries. The leaf trims the batch at its log index. It does so only within one term,
  which proves one history. Otherwise the stream ends, and a new start checks the history.

In `TestBusyLeafPullsFromItsStandbyWhileItsVoterFails`, with an 80 ms round trip, the longest lag was 235 to 260 ms for a voter that applies nothing, sends
500 ms late or is cut off, for 0.7 or 5 s. A busy leaf's process used 0.04 core. 33 such leaves and two followers cost a voter 0.14 core at 30,000 writes/s.

With feed servers the standby is in another site, and the scenario `feed-servers` failed with a leaf's p99 of 262 ms and a maximum of 303 ms. The sum allowed that:
30 ms until the announcement, 40 for its way, a switch delay of 100, 15 until the next selection, and 80 for the pull, plus the distance between the sites.
Only the switch delay was free, so a leaf's is now 40 ms. A needless switch costs it one round trip, which stays within the target. The longest lag in that test is now 171 to 186 ms.

## A follower's catch-up with no link limit

`scripts/bench-catch-up.sh peerlog 30000` pauses a follower for 8 s. The rule for lag expects about 360,000 JSON-like writes/s from a 1 Gbit/s link.
The follower was the limit, not a window: timers around its commits showed 19% in appends, 21% in syncs and 60% in applying, in one goroutine.
A commit of 1 MiB or more is now applied while the next is written. These three runs were consecutive, and give thousands of writes per second:

| Build | Five catch-ups |
|---|---|
| Pipelined | 627, 686, 748, 342, 383 |
| In one goroutine | 229, 445, 482, 463, 533 |
| Pipelined | 555, 579, 577, 579, 629 |

Two earlier runs in one goroutine gave 276 to 398, and 209 to 317 with incompressible values. Splitting one commit into parts was rejected: it multiplies the syncs.

## A leaf's prefixes

- A read checked the caller's grant and the leaf's prefixes by a scan. `BenchmarkGrantCheck` takes 143 µs for a scan of 10,000 prefixes, and 0.18 µs with the index.
- `scripts/bench-leaf-memory.sh peerlog 40s` peaked at 91 MB in one run at 60,000 writes/s.
- A change of prefixes dropped the log. Keeping it would need a filter for each segment. The log now keeps only its start, so the rest is a gap for backfill.

## 240 followers

```sh
go test ./internal/replication/feed -v -run ReferenceChurn -churn-followers 240 -churn-duration 16s -churn-seed 1
```

The runs are short because each takes about 200 s of CPU time, so one late period of 110 ms fails a node. The nodes' random choices differ between runs.
I expected the catch-up after the mass redial to be the cause. In the first run no late period was in a node's own catch-up: nodes switched between sources that were
each up to 100 ms behind, and those delays added up. A pull can also fill an uplink that already feeds three children, which probably causes further pulls.

| Rule for replacing a stalled source | Within 250 ms, of 240 | Late periods | Median p99, ms | Pulls |
|---|---|---|---|---|
| The least loaded current source, as before | 238, 194 | 17, 117 | 110, 150 | 1,237, 1,645 |
| That, and leaving a silent source after 100 ms instead of 300 | 101 | 230 | 270 | 1,952 |
| **The highest index among the sources with a load below three** | 240, 239 | 10, 3 | 110, 100 | 1,300, 1,077 |
| That, and leaving a silent source after 100 ms | 229 | 38 | 110 | 1,393 |
| That, with 300 ms, and no pull from a node that already sends three copies | 235 | 12 | 90 | 763 |

Switching sooner was my first guess, and the worst. One or two runs of each rule do not show a margin, and the chosen rule still had one node with a p99 of 1.2 s.
That node had no stream for 0.75 s after the redial, and then gained nothing from three neighbors for 1.8 s.

## The feed's cost to the voters

- `BenchmarkMassRedialOfLeaves` in `cmd/peerlog` resets the TCP connections of 1,000 leaves to seven voter processes. Five resets caused no election, and
  3,500 to 4,700 handshakes each. The leaves, the writer and the status requests share one process, and that shares eight cores with the voters. In that setup the
  longest put took 0.4 to 2.3 s, and the last leaf was current after 11 to 45 s, against 1.1 s without a reset. I did not find the cause of that delay.
  All leaves dial from one address.
- `peerlog bench host` ran three voters on five cores, and two followers and 40 leaves on three others with their data in memory, at 15,000 writes/s. In alternating phases of 6 s, the write p99
  was 9.3, 52 and 10.8 ms without the fleet, and 9.5, 10.0 and 10.6 ms with it. With 66 leaves on the voters' disk, at 30,000 writes/s on six saturated cores, it
  was 38 to 65 ms without and 98 to 492 ms with the fleet, and the followers fell 2 to 8 s behind.
