# The maximum write rate, and the bytes through the leader
Area: writes

## The problem

On one machine, the evaluator goroutine used a whole core at about 150,000 mixed writes/s across sites. On separate machines the leader's link
filled below 60,000: a JSON-like write of 1 KB arrived as 1,094 bytes and left as 1,908 ([time-budget](time-budget.md)).

Unless stated, the runs had seven voters on one virtual machine with 32 cores and one disk, and round trips of 20, 30 and 45 ms. Builds alternated, and commas
separate runs. **The host often withheld CPU time**, up to a fifth of it, and the worst runs coincide with that. Compare only within a table.

```sh
experiments/writepath/measure.py ./peerlog --seconds 3 --sites AABBCC --rates 230000   # the mixed load, from six clients
experiments/writepath/measure.py ./peerlog --seconds 4                                 # 30,000 writes/s; or with --bench-flags=--incompressible
experiments/writepath/compare_codec.sh ./peerlog zstd 100000
go run -C compat/peerbench . -systems peerlog,dragonboat-snappy -duration 1s -hold 60s
```

The safety work between 5ff527e and bcb19bd had cost nothing. Of 190,000 writes/s offered they served 133, 150, 152 and 152, 145, 149 thousand.

## The evaluator

Each row includes those above it. The figures are thousands of writes/s served.

| Change | 230,000 offered | 270,000 offered, with zstd |
|---|---|---|
| None | 117, 139, 136 | |
| A cache of fences, and a bit for each sequence with an outcome | 150, 165, 164 | |
| Only the unapplied keys near a scan are ordered | 163, 178, 187 | |
| The connection's goroutine looks up the key of a put | 174, 179, 186 | |
| The evaluator reads between the steps of an apply | 199, 207, 213 | 159, 205, 207 |
| One hash for each key, entries allocated in groups, and prereads for locks | | 213, 209, 234 |
| Steps of 4 changes instead of 16 | | 221, 215, 235 |

- **A preread** notes the applied log index, and then reads the key. The evaluator keeps, for each of 2^18 hash slots, the lowest applied index that covers
  its changes, and uses the preread only at or above that. It records the batch's base index and not the change's own, so the rule holds for any kind of change.
  Prereads gain almost nothing alone, because the remaining lookups still wait for each apply.
- **A partly applied batch** is invisible, because the overlay covers each of its keys until its release. No other reader sees one. The prototype
  called the whole apply once for each step, which would have archived all tombstones of a range delete at once. The index now yields inside its own loops.
- **The ordered keys.** The prototype covered the scans with one interval. A series of numbered locks would widen that, and examine the overlay again, at each scan.
  Up to eight prefixes replace it. My first rule merged two of them only when all eight were used, and the test of numbered locks ended with every key ordered.
- `TestPrereadsChangeNoOutcome` failed for each of eight removals from the first version of the validation, and `TestOnlyReadersThatAllowItSeeAPartialBatch` without its lock.

Three more changes were within the noise:

| Change | Before | After | Decision |
|---|---|---|---|
| The admission reads no request | 141, 209, 181; 89 to 205 in six more | 205, 204, 142; 151, 227, 195 | Kept, because a refused write then costs no cache miss |
| Up to 16 writes of one connection in a row | the last row | 217, 191, 139; 200, 218, 203 | `experiments/writepath/flow-turns.patch` |
| Prereads also pass between the steps of an apply | 215, 227, 227 | 127, 224, 221 | Dropped |

**Prereads cost a single client.** Its connection's goroutine is as serial as the evaluator. It loaded 500,000 keys in 3.1, 3.4, 2.8 s, against 2.6, 2.5, 2.6 s
without prereads, and 2.6, 2.9, 2.5 s on 5ff527e. So a connection with 256 KiB unread skips its prereads. That took the load from 3.9, 2.8, 3.1 s to 2.2, 2.2, 2.3 s.
At 220,000 mixed writes/s, site A's p99 was 1,015, 89, 109 ms before and 93, 163, 105 after.

## Fewer bytes

| Bytes for a JSON-like write at 30,000/s | Received | Sent | Leader's µs | Clients' µs |
|---|---|---|---|---|
| Before | 1,079, 1,084, 1,091 | 1,866, 1,700, 1,886 | 71, 63, 70 | 82, 75, 71 |
| **Requests with S2** | 393, 378, 386 | 1,894, 1,872, 1,885 | 75, 71, 77 | 74, 74, 73 |
| **And the log with zstd** | 392, 377, 389 | 1,243, 1,221, 1,237 | 77, 74, 78 | 73, 74, 74 |
| Requests with zstd too | 281, 280, 253 | 1,226, 1,231, 1,204 | 80, 82, 75 | 90, 93, 89 |
| And `forward_appends` | 283, 297, 296 | 861, 857, 864 | 80, 85, 83 | 93, 100, 98 |

**Requests.** A client compresses the requests that it has queued anyway, up to 32 KiB, so none waits. Zstd saves another 110 bytes, but it lowered the maximum rate
from 215, 173, 166 to 149, 163, 142 thousand. A zstd stream would take 198 bytes for a single request, where a zstd block takes 356 and an S2 block 500. It needs
a decoder's state for each of 30,000 trucks, so a group depends on no earlier frame. After a group that does not shrink, 64 times its bytes pass untried.
A request above 32 KiB is not compressed.

**The log.** Zstd is now the default, because links limit a real cluster before CPUs do. The `release-upgrade` scenario passes with it, so 5ff527e reads it.
It costs most where each value decodes its own block. These figures are for 100,000 keys on three voters, two followers and four leaves, on twelve busy cores:

| | S2 | zstd |
|---|---|---|
| MB in all logs; in the feed | 170; 68 | 103; 41 |
| All nodes' CPU seconds: the load | 6.9, 7.0, 6.8 | 8.4, 8.8, 8.9 |
| `get --prefix` | 2.3, 2.4, 2.4 | 4.0, 3.8, 3.7 |
| `verify` | 7.5, 7.6, 7.6 | 14.3, 12.8, 12.8 |
| `log read` | 0.8, 0.8, 0.8 | 0.9, 0.8, 0.8 |

Zstd takes 6 µs for a KB here. I expected four goroutines for each batch to hide that, but the encoder still handled one batch at a time, and became the limit:

| Thousands of puts/s in the best step of `peerbench`, in memory | First series | Second series |
|---|---|---|
| S2 for the log, and no compression of requests | 434, 433, 413 | |
| S2 for both | 310, 403, 423 | |
| Zstd for the log | 233, 318, 328 | 297, 300, 314 |
| **A backlog of batches is encoded in parallel** | | 444, 448, 476 |
| And eight goroutines for a batch, which was dropped | | 437, 467, 473 |

## At 30,000 writes/s

The second build also has other changes, such as the timing of stages.

| Site A | 5ff527e | With these changes |
|---|---|---|
| JSON-like: p99, ms | 387, 29.2, 28.4 | 31.0, 33.7, 29.5 |
| The leader's µs; its bytes | 94, 74, 73; 3,008 | 85, 86, 83; 1,674 |
| Incompressible: p99, ms | 35.7, 31.3, 45.4 | 35.2, 29.1, 28.9 |
| The leader's µs; its bytes | 77, 80, 81; 6,700 | 81, 82, 79; 6,690 |
| Incompressible at 100,000/s: p99, ms | 256, 61, 43 | 44, 81, 34 |

So the smaller writes cost the leader about 10 µs at this rate, and the p99 may be a little higher. `heavy-use` met all its limits.

## The limits, and what stands in the way

| Target | Limit, and how it is counted | Reached |
|---|---|---|
| 250,000 mixed writes/s | 250,000: the evaluator takes 4.0 µs for a write. The machine's 32 cores also end near there, because a write takes 124 µs on all processes, 50 of them in the generators and the delay proxy. | 215,000 to 227,000 of 230,000 offered for 3 s, with a p99 of 481, 126 and 91 ms. **190,000 held for 60 s** with a p99 of 69 / 67 / 77 ms, in the only run. |
| Twice Dragonboat's puts, held | 260,000 to 320,000: the disk sustains 400 to 480 MB/s, and seven logs take 1,530 bytes for a put | One run each: 448,000 against 306,000 as a step, and **321,000 against 145,000 for 60 s**, with a p99 of 65 and 136 ms |
| 1,100 bytes through the leader | 1,140 for six copies of 190 bytes, before any request or reply | 1,670; about 1,280 with `forward_appends`, by the rows above |

- **The evaluator has no large part left.** Of its 4.0 µs, cache misses on requests that other cores decoded take 0.7, locks' scans 0.4, allocation 0.4,
  and lookups in the store 0.4. More needs several evaluators, which the one order of the log and the shared quotas make a new design.
- **A burst is not held because of the disk.** In one run of 24 s, the voters wrote 480 MB/s at 310,000 puts/s with a mean sync of 1.8 ms. After about 11 GB the sync rose to 10 ms,
  and the rate fell to 257,000 at 400 MB/s, with 20 cores idle. Probably the host's write cache was full. In memory the same build held 280,000 to 310,000 throughout.
  I had suspected the trimming of the history and the checkpoints, which also start only after a burst.
- **Twice Dragonboat is not established.** The step is 1.5 times. The held rate is 2.2 times, but in one pair of runs, and Dragonboat ran second on the same disk.
- **The bytes need fewer copies.** One copy for each site, the leader's own included, would make three, and about 1,080 bytes.
- One run of the mixed overload had an election, while the host withheld a fifth of the CPU time. Its cause was not traced.
