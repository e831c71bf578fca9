# State engine
Area: storage

## Problem

Every voter and follower applies every write. The targets are half a core for a follower at 30,000 writes/s, 4 GB of memory and a
15 s restart with 15 million keys, and 100 MB for a leaf. The leader also reads each key's metadata before it writes. Earlier
measurements put Pebble at 25-55 µs per write, and at 14,000-24,000 writes/s with that read. An in-memory index looked much cheaper,
but only the index had been measured, not cleaning, value reads or recovery.

## Options

Both implement `internal/storage/store/engine`, under the same replay, snapshot and retention code, and are tested against each other.

- **Pebble** (`experiments/pebblestore`): its own log off, 128 MiB memtables, a 768 MiB cache, bloom filters, no value separation.
  Past reads use Pebble snapshots plus the log since. It is not tuned further, and on a leaf it has 8 MiB memtables and a 48 MiB cache.
- **Index** (`internal/storage/store/indexstore`): keys in memory, values left in the log, background checkpoints and cleaning.

`experiments/pebblestore/compare`, 1 KiB JSON values, 2 GiB retention, 30 s phases, three alternating runs. The machine was shared
and overloaded (load average 40-400 on 32 cores). CPU is for the whole process, including generating, compressing and logging.

| 15 million keys | Index | Pebble |
|---|---|---|
| Writes/s, Zipf | 379,000-457,000 | 110,000-206,000 |
| Writes/s, uniform | 325,000-435,000 | 85,000-181,000 |
| Writes/s, Zipf, with a serial metadata read before each | 180,000-232,000 | 10,000-24,000 |
| CPU per write, Zipf / uniform | 5.1-6.1 / 6.3-6.6 µs | 31-39 / 30-41 µs |
| CPU per write at 30,000/s | 14 µs (no checkpoint fell in the phase) | 64-121 µs |
| Apply of 60 writes at 30,000/s, p99 / max | 0.3-0.4 / 2-7 ms | 1.6-7.1 / 21-32 ms |
| Slowest apply at full rate | 100 ms | 2,045 ms; 9,008 ms while loading |
| Disk writes per write at full rate, log included | 430-488 B | 1,285-1,906 B |
| Background CPU left after the 90 s at full rate | 72-120 s | 38-132 s |
| Disk use, peak at a phase end / settled | 15.3 / 7.0-8.0 GB | 12.7 / 8.8-9.9 GB |
| Peak memory | 2.7 GB | 1.5-1.9 GB |
| Read, cached / evicted from the page cache | 24-29 / 159-182 µs | 48-157 / 398-414 µs |
| Scan, keys/s and CPU per key | 146,000-381,000; 11-19 µs on up to 8 cores | 135,000-150,000; 6-8 µs on one |
| Restart | 9.2-10.2 s | 0.5 s; 35 s straight after loading |

| Leaf, 63,000 keys | Index | Pebble |
|---|---|---|
| Memory at 500 writes/s | 52-54 MB | 40-45 MB |
| Peak memory after reads and a snapshot install | 71-75 MB | 227-254 MB |
| Writes/s, uniform, and CPU per write | 313,000-404,000; 4 µs | 85,000-143,000; 19 µs |
| Read, cached | 14-27 µs | 13-22 µs |
| Scan, CPU per key | 12-13 µs | 4-5 µs |
| Restart after loading | 0.1 s | 0.4-0.9 s |

## Decision

The index, on every role. Pebble cannot feed the leader at the normal load without a second cache of key metadata, and uses two to
four cores where the target is half of one. The price is memory in proportion to the key count, a restart that takes seconds, and two
to three times the CPU per scanned value, because neighbouring keys are in different compressed blocks. A store whose keys do not fit
in memory would need the other engine.

Neither engine had caught up with its background work when the full-rate phases ended, so those rates are for bursts of a minute or two.

## Inside the index

**A hash table beside the tree.** A dependent memory load costs 340-700 ns on this machine, and earlier measurements had a B-tree update
at 3-5 µs. Most writes update an existing key, which needs no order. With a hash table they take two loads, and those of one batch can
overlap: touching them in separate loops first took an update from 599 to 254 ns (`BenchmarkIndex`, 4 million keys).

**Prefetching the tree for new keys failed.** A level-by-level descent for 64 keys at once gave 1.45-1.77 µs per insert, against
1.59-1.76 without, at 15 million keys. It was removed.

**Own inner nodes.** The first tree had our leaves under a library B-tree of string keys, which took 30% of the apply time in pointer
chasing. One node type for all levels, outside the heap, and taking page faults ahead of time in another goroutine together took loading
from 3.96 to 3.13 µs per insert and its p99 from 9.9 to 3.0 ms per batch. They were not measured apart. Inserts at this size still miss
the goal of 2 µs.

**Memory outside the Go heap.** The collector lets the heap double, which would turn a 2.1 GB index into more than the 4 GB budget.

**Loading.** Sorted keys need no lookup, so their hash cells are inserted per shard in parallel: 11.0 to 7.3 s, one run each under heavy
load. Later runs took 5.2-10.2 s. Decoding, on one goroutine, takes 3 s of that; first-touch page faults vary the most.

**History** is a queue of the versions that changes replaced, linked per key. A hot key's chain can have tens of thousands of entries, so
each entry also links to the key's last entry in an earlier run of 1,024, which costs a write no cache miss.

**Tombstones were a wrong guess.** Leaving them in the tree for the whole window looked harmless. But a queue or a lock is read at its
head, where the deleted keys are: 7.6 ms per read with 500,000 of them. They now move to a second tree after 2,048 changes, which only
older reads merge in: 28 µs (`BenchmarkReadFirstKeyOfQueue`).

**A 200 ms apply** appeared in the first cleaning round of two runs. Cleaning grew a 32 MB slice while it held the read lock. With the
growth moved outside the lock, the slowest apply in that phase was 8, 14 and 100 ms on a far busier machine.
