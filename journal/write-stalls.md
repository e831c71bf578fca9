# Stalls of the write path with 15 million keys
Area: writes

## Problem

On 42 machines with 15 million keys, seven seconds had a write p99 of 45 to 88 ms under a leader with no steal. The records show a gap of 25 to 56 ms in the
acknowledgements of all three generators at the same time. Five of the gaps were a multiple of 5.15 s apart.

## Those gaps came from the leader's machine

Each generator also sends a plain TCP echo to each voter's machine every 50 ms, and no node serves it. The report takes the majority's echo, which hides one slow machine.
`experiments/timebudget/explain_gaps.py` lists each gap with the echo of every machine.

| Second | 23 | 28 | 38 | 43 | 48 | 52 | 59 | Ten machines, one gap |
|---|---|---|---|---|---|---|---|---|
| The gap in site A, ms | 35 | 25 | 31 | 49 | 46 | 56 | 36 | 105 |
| The delay of the echo from the leader's machine, ms | 26 | 16 | 10 | 36 | 38 | 48 | 38 | 91 |

The leader's process kept running: its longest evaluation took 12 ms, its longest encoding 7 ms and its longest apply 6 ms. Its appends reached the other voters up to 57 ms late.
So the packets waited in the machine or its tunnel. I do not know why. Three other leaders, on ten machines with the same keys and rate, had no such period in 180 s.
Their last phase had a p99 of 39 / 32 / 41 ms, against 31 / 29 / 37 for the echo with four legs, so the number of keys has caused no regression that this run can show.

| Wrong guess | What refuted it |
|---|---|
| The garbage collector has a period of 5 s. | On the ten machines, a leader collected every 1 to 3 s, and marked for 3 to 12 ms. |
| The disk's load with a period of 11.5 s is cleaning. | It is the zeros of the next log segment. |
| The end of a checkpoint stops the leader, because the gap of 105 ms came within a second of one. | The echo was late too, and no stage in the leader took over 29 ms. |

## Two stalls that were ours

Three voters on eight cores each of one quiet machine took 30,000 writes/s, with 15 million keys and a retention of 600 MB. Five of six runs of 36 s had a gap of 24 to 38 ms.
The execution trace and `GODEBUG=gctrace=1` showed two causes.

| Cause | Evidence | Change |
|---|---|---|
| Linux doubles a process's descriptor table inside the `open` that finds it full, and waits for an RCU grace period. | An `openat` of 34 ms and one of 23 ms, each at the time of a gap. A program with two threads that only opens files took 29 ms for descriptor 256, and 35 ms for 512. | A node grows the table once, at its start, to the number of sockets that its memory allows. That takes 512 KiB of kernel memory on a full replica. |
| Cleaning appended to a slice of up to 42 MB. The runtime cannot preempt the copy, so a collection cannot end, and every goroutine that allocates waits for it. | Copies of 16 to 41 ms, and a mark phase of 73 ms instead of 5, at the time of a gap of 38 ms | The slice has its final capacity from the start. Its sort now pauses like any other step, and the copied values reuse a buffer. |

Three builds then ran in turn on one set of data, with a restart before each run. The load is that of `experiments/background`, with `-duration 36s`. Times are in ms.

| Build | The longest gap | The worst second's p99 | The longest mark phase of any voter | p99 during cleaning and checkpoints; between them |
|---|---|---|---|---|
| Before | 9 / 8 / 25 | 9 / 9 / 18 | 108 / under 14 / under 14 | 5.9; 5.0 / 5.5; 4.4 / 5.5; 4.6 |
| With the descriptor table | 170 / 8 / 9 | 172 / 7 / 8 | 168 / under 14 / 28 | 5.7; 97 / 5.7; 4.4 / 6.0; 4.7 |
| With both | 10 / 8 / 9 / 9 | 8 / 7 / 7 / 7 | under 14 / 15 / 14 / under 14 | 5.9; 4.0 / 5.1; 4.5 / 5.9; 4.5 / 5.4; 4.8 |

Both stalls are rare, so these few runs agree with the traces but would not prove the gain alone. The gap of 170 ms is the slice's copy on the leader.

**The target of 1.25 is missed narrowly with no round trip.** Cleaning adds about 1 ms to a p99 of 4.5, and its worst second adds 3. The ratios of the four runs are 1.13 to 1.48.
The same 3 ms would be a tenth of the p99 across sites.

## The log of slow writes

It started at 100 ms above the fastest commit, and so showed none of these. It now starts at 30 ms. It still writes one line in 5 s, unless a write has twice the delay of the last line.
