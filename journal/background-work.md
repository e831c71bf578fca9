# Background work
Area: storage

## Problem

The write p99 doubled during a round of cleaning or a checkpoint, and tripled during `verify`. On separate machines with shared disks, `verify` on every node
caused several elections. At 180,000 puts/s the log stalled for seconds once the machine's recently used pages ran out. Each job ran at full speed on up to
eight cores, except backfill, which had a throttle of its own.

**The figures below are from a busy host**: 6 to 10 cores of 32 for the nodes and the load together, a load average of 100 to 240, and a disk that others wrote to.
The p99 with no background work varied from 9 to 17 ms. Old and new alternated, and slashes separate runs. The target of 1.25 needs a quiet repetition.

## One budget

| Option | Result |
|---|---|
| Voters take turns | Not built. In an earlier trial it left half of the rise, because no quorum hides the leader. |
| A low priority from the operating system | Not built. A preempted step holds the index's lock. |
| Limits in bytes and in cores | Not built. They need to know the device, and do not yield when it is shared. |
| A fixed share of the time | A state hash must end before its index leaves the history window, and cleaning before the disk fills. |
| **A share of the time that grows toward the job's deadline** | Chosen. A step's duration covers both CPU and disk. All jobs charge one clock, and backfill's throttle is deleted. |

Three voters, 30,000 writes/s, in ms. `run.sh` is in `experiments/background`, and takes the node's executable and that directory's program.

```sh
VOTER_SETTING='retention_bytes = 536870912' run.sh PEERLOG BACKGROUND -uniform -keys 1000000 -duration 75s
run.sh PEERLOG BACKGROUND -keys 300000 -preload -duration 55s -commands "verify,backup FILE"
```

| Work | Before: p99 during, against between | After | Duration before, and after |
|---|---|---|---|
| Cleaning and checkpoints | 24.3 against 12.3 / 17.9 against 9.5 | 10.2 against 15.5 / 16.6 against 12.5 | 11 / 12 of the 75 s, and 29 / 27 |
| `verify` | 41.7 against 13.6 / 41.0 against 14.8 | 19.3 against 17.3 / 13.8 against 11.6 | 4.0 / 3.6 s, and 14.6 / 13.9 |
| Backup | 17.5 against 13.6 / 16.2 against 14.8 | 15.6 against 17.3 / 16.2 against 11.6 | 4.0 / 3.7 s, and 19.6 / 21.0 |

No run had an election or an error, before or after, so the elections on shared disks were not reproduced. The data directory was 1.5% larger.
A backup's p99 shows no gain within this noise, although it takes five times as long; its p50 fell from 6.6 / 6.0 to 5.0 / 5.1.

The first row also includes three changes that were not measured alone here:

- Cleaning sleeps for 0.5 ms after each 0.25 ms in which it held the index's lock, at any urgency. Back-to-back locks had let the leader evaluate one key per step.
- Files shrink in steps of 4 MiB instead of 32. The steps grow when syncs are slow, so that removal outpaces the log.
- A batch archives as many tombstones as it has changes, and at least 512, instead of 8,192.

With steps of 256 keys instead of 64, `verify` of 1.5 million keys on 6 cores had a p99 of 19.1 against 13.4, and took 87 s instead of 15.
That is about 29 µs of work for each key, probably because key order decodes one block for each value. So at the peak rate, 15 million keys need about
three cores to end within the window, and the hash is then overdue and unpaced. A hash that does not depend on the order could read each block once,
but would not be comparable with that of the first release. It is not built.

## The log's page cache

On this virtual machine, the first write to a page that the host has taken back is slow. A script appended and synced 1 MiB at a time to preallocated
files of 64 MiB, alternating the methods. Times are in ms for each MiB.

| Method | Write | Sync | In the background | Cost |
|---|---|---|---|---|
| None, with recently used pages | 0.43 to 0.47 | 1.8 to 3.2 | | |
| None, once they have run out | 4.8 to 5.1 | 2.5 to 4.3 | | The stall |
| Evict old segments | Not repeated | | | An earlier trial made reads of older values 3.6 times as slow. |
| Evict only dead pages | Not built | | | It needs repeated walks of the index, and with a tenth of the values live, half of the blocks are. |
| `POSIX_FADV_WILLNEED` on the next segment | 0.79 to 0.84 | 2.9 to 3.2 | 0.7 to 0.8 | Every write is slower, probably from small pages. |
| **Read the next segment** | **0.39 to 0.44** | 2.1 to 3.8 | 2.4 to 3.2 | The first use still costs CPU, on another thread. |

The first guess was that the cache had to be bounded. But the cost need only leave the thread that appends, and then nothing is evicted and no read is slower.
A log with small syncs already fills its next segment with zeros, so only one with large syncs reads it.

With one voter at 180,000 incompressible puts/s for 22 s, the p99 was 247 / 189 / 128 before and 137 / 52 / 370 after. **That shows nothing either way**: the shared
disk dominated, and neither build had the stall of seconds (`DEV_FLAGS="--voters 1" run.sh ... -rate 180000 -puts-only -incompressible -duration 22s`).

## High load

Three voters and the load on 8 cores, with data in `/dev/shm` and a retention of 4 GB, held 199,917 of 200,000 puts/s for 180 s with no error or election
(`-rate 200000 -puts-only -duration 180s`, one run). Cleaning kept up: each voter ended with 4.1 GB. **The target of 50 ms for every 10 s was missed**: 10 of the 18
had a p99 of 54 to 91 ms, and the rest up to 623. The seconds without background work were as slow as the others, 590 against 586 ms.

## Memory with small entries

Three voters, a follower and a leaf took 3,000 puts/s of 100 bytes on 10,000 keys (`peerlog bench --rate 3000 --value-bytes 100 --keys 10000 --puts-only --duration 20m`).
The table has the collector's goal, which is twice the live heap plus the fixed amount of the first column, and in brackets the resident memory, in MB.

| Minute | 0 | 2 | 5 | 8 | 11 | 15 | 19 |
|---|---|---|---|---|---|---|---|
| The largest voter | 544 (35) | 807 (468) | 900 (664) | 957 (628) | 1,003 (828) | 1,026 (851) | 1,024 (853) |
| Follower | 72 (34) | 219 (179) | 342 (300) | 408 (336) | 420 (339) | 414 (421) | 418 (389) |
| Leaf | 6 (32) | 6 (33) | 7 (34) | 7 (34) | 7 (34) | 8 (35) | 9 (36) |

Voters and followers are flat from about 2 million writes on, so their caches needed no change. The leaf, which got a small share of the writes, had not filled its caches.
