# The log: fixed-size segments that read as zeros
Area: storage

## Problem

The log must sync quickly, hold 400 GB and 100 million entries without reading them at a start, and tell a torn tail (trim it) from
damage to synced data (refuse to go on). A log that trims damage silently lets a voter forget what it acknowledged.

## Torn tail or damage

| Option | Misses |
|---|---|
| Trim at the first bad checksum | All damage. |
| Each record carries the synced offset | Damage in the last synced write, which no record follows. |
| Sync a commit offset after each sync | Nothing, but it doubles the sync latency. Not built. |
| **Write an unsynced sync record after each sync, and accept a tear only if a whole sector or the record's end is zero** | A whole sector lost from the last write, if the power also failed before its sync record was written back. |

The two chosen rules cover each other. A bit flip leaves no zero sector, so it is caught even without a sync record. A zeroed sector
is caught by a later sync record. The sync record costs one 16-byte `pwrite` to a page that the next sync writes anyway. The file
size is fixed and stored in the header, so a truncation at a record boundary is caught too, which a growing file cannot offer.

Recycling old segments was the fastest option in earlier measurements (0.15-0.18 ms against 0.39 ms), and I did not build it. Old
content defeats the zero-sector rule, and nothing can be recycled until 400 GB of retention is full. Direct I/O was not built either:
it gained 0.01-0.03 ms on a rewritten file in those measurements, and the store reads recent values from the page cache.

## Zero fill

A write to space that is only allocated makes each sync update the extent tree. Filling the spare with zeros avoids that.
`BenchmarkAppendSync`, three alternating runs, in ms, on a machine with a load average of 10 to 85:

| Load | Allocate only: p50 / p99 | Fill at full speed | Fill paced, 256 KiB steps | Fill paced, 64 KiB steps |
|---|---|---|---|---|
| 1 log, 16 KiB, no pause | 0.41-0.43 / 1.0-1.1 | 0.20-0.23 / 0.6-0.7 | | |
| 1 log, 64 KiB, no pause | 0.36-0.51 / 0.8-2.2 | 0.19-0.36 / 0.8-2.2 | | |
| 1 log, 32 KiB per ms | 0.68-0.79 / 2.2-4.1 | 0.26-0.47 / 0.9-2.2 | 0.25-0.46 / 0.6-1.8 | 0.38-0.61 / 0.8-3.0 |
| 7 logs, 10 KiB per ms | 0.56-0.85 / 1.8-3.5 | 0.44-0.52 / 2.4-2.9 | 0.45-0.50 / 1.9-2.4 | 0.41-0.49 / 1.3-2.9 |
| 7 logs, 32 KiB per ms | 0.72-0.91 / 1.9-3.4 | 0.46-0.58 / 3.6-3.9 | 0.49-0.60 / 2.6-3.0 | 0.56-0.73 / 2.5-3.1 |
| 7 logs, 1 MiB, no pause | 2.8-3.5 / 5.7-8.0 | 3.4-4.2 / 12.1-16.9 | | |

The first version filled at full speed. It won the median and lost the p99 with seven logs, because a burst of zeros delays the other
logs' syncs. Pacing the fill over half of the time left in the active segment keeps the median and makes the p99 a tie with not
filling. Smaller steps were a wrong guess: the median rose again, probably because the fill did not finish in time. With 1 MiB syncs
the fill only takes bandwidth (1.3-1.6 GB/s against 1.5-2.1 GB/s), so it runs only while syncs average 64 KiB or less. That threshold
lies between measured points and was not tuned. The price is twice the bytes written at those loads.

The maximum was 4 to 19 ms with the paced fill and 5 to 17 ms without a fill. On this shared disk I could not separate rotation from
other processes' writes. A rotation normally shares the sync that precedes it, and otherwise adds one.

## Index of sealed segments

An index in memory would take 3.2 GB for 100 million entries. A cache of whole segment indexes would thrash, because live values are
spread over the whole log. So the slots have a fixed size and their own checksums, and a read fetches one with `pread`. The page cache
is the only cache. A 4 KiB value read costs about 3 µs, the slot included.

The first descriptor cache was an LRU list under one mutex, taken four times per read. Eight readers reached 2.1-2.2 µs per read, hardly
better than one. With a lock per segment and CLOCK eviction they reach 0.66-0.81 µs; one reader measured 2.5-3.2 µs before and 2.8-3.4 µs after.

## After a failed sync

Linux marks the pages clean, so a restarted process reads data that the disk never got, and its own sync succeeds without writing them.
Recovery therefore rewrites everything after the last sync record. It also zeroes the tail even if the tail reads as zeros, since the
sync that failed may have been an earlier recovery's. That costs up to 64 MiB of writes per start.

## Do the tests find anything?

The crash tests passed on their first run, which proved little. I removed 13 mechanisms one at a time, and three removals went unnoticed:
the sync before a suffix replacement becomes visible, the directory sync at open, and zeroing a tail that reads as zeros. Each needs two
or three events in sequence that random workloads rarely produce, and each now has its own test. All 13 removals fail a test. The fuzzer
found that slots with valid checksums and decreasing indexes were returned as they were; that is now corruption.

## Power loss for real processes

A SIGKILL keeps the page cache. Holding unsynced writes in the process's memory would lose them at a kill, but needs a virtual directory
tree and cannot model a kill without a power loss. `faultfs` instead writes through and keeps undo records in a side directory, which
the next start or the test applies by seed. Each write costs a read and two more writes, so latencies measured on it are pessimistic.
