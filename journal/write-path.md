# The write path, bottleneck by bottleneck
Area: writes

The start was `ddc53b8`: 182,000-192,000 puts/s from one client to seven voters. Unless stated, figures are three alternating runs
on an idle 32-core virtual machine, with 1 KB JSON-like values. [first-release-figures.md](first-release-figures.md#roofline) has the roofline.

## The leader's CPU was the wrong first guess

A profile put the evaluating goroutine on top (18% of the leader), so I began there. Three voters at 100,000 puts/s on one 8-core machine;
each row includes those above it:

| Change | Leader CPU, µs per put | Client CPU |
|---|---|---|
| None | 20.1 / 20.6 / 21.1 | 12.5 / 12.8 / 12.8 |
| The overlay is a hash table, and a key enters its B-tree only when a scan runs | 19.4 / 20.0 / 21.3 | 12.6 / 12.8 / 13.0 |
| A session indexes its outcomes only when a request arrives out of order | 20.1 / 20.4 / 21.0 | 12.8 / 13.0 / 13.3 |
| The client pools request bodies | 20.0 / 20.4 / 20.6 | 12.9 / 13.0 / 13.0 |
| One allocation for a request and one for a response, instead of three each | 19.3 / 19.5 / 20.4 | 12.4 / 12.5 / 12.9 |

No step is larger than the noise, and together they give about 5%. They shorten the one serial stage: in profiles the evaluator went
from 5.4 to 2.4 µs per put, although the first profile was of a busier machine.

## The limit was the client's mutex

At saturation no goroutine used more than 60% of a core, and the leader's batches were half full. A block profile showed the submitting
goroutine parked 2,500 times a second on `rpc.Client.mutex`, which the reader and the writer hold once per batch. Waking a thread on a
virtual machine takes far longer than the critical section. `Submit` now queues the call if the mutex is taken.

One voter and one client on an 8-core machine, offered 400,000 puts/s:

| Version | Thousands of puts/s |
|---|---|
| Start | 113 / 176 / 197 |
| The four changes above | 135 / 178 / 184 |
| One evaluator wake-up per batch; the client sweeps a large backlog less often | 171 / 180 / 183 |
| **`Submit` never waits for the mutex** | 299 / 303 / 324 |
| Batches are compressed in parallel when the encoder is behind | 287 / 288 / 291 |
| The same without the body pool | 290 / 303 / 315 |

The pool was removed: it saved no CPU and made the lifetime of a body subtle. One submitting goroutine now saturates its core near
320,000 puts/s, generator included. Higher rates need several.

## Then the cost per batch

Four clients, seven voters (`compat/peerbench -systems peerlog -duration 1500ms`):

| Version | Maximum, thousands/s | Leader, µs per put | With 1,024 in flight |
|---|---|---|---|
| Batches of 512 KiB, parallel compression | 365 / 398 / 439 | 15.1 / 13.4 / 12.6 | 172 / 171 / 176 |
| 1 MiB, and an interval that grows to 4 ms with the bytes in flight | 453 / 440 / 472 | 12.0 / 12.2 / 11.7 | 147 / 147 / 153 |
| The same with serial compression | 439 / 450 / 463 | 12.1 / 12.2 / 11.6 | 144 / 151 / 145 |

Parallel compression gained nothing and was removed. The growing interval cost callers with a fixed window 14%, so only the batch
size stayed. [batching.md](batching.md) has the interval at the normal load, and [batch-format.md](batch-format.md) the codecs.

What remains is flat. Of the leader's profile with three voters at 157,000 puts/s: compression 15%, evaluation 15%, reading and
decoding requests 14%, log writes and syncs 14% (half of it new pages of the page cache), the scheduler 9%, receiving 8%, sending 8%,
applying 7%. Garbage collection was 2-4% in every profile.

At 30,000 puts/s the cost is wake-ups: the scheduler takes 26% and socket writes 18%. `GOMAXPROCS=3` lowered the leader's CPU
from 64 to 48 µs per put and raised p50 from 3.7 to 4.8 ms (one run each on a busy machine), so the default stays.

## Ranges: a second wrong guess

A range of 100 keys ran at 0.75 times etcd's rate. I blamed the 100 block decodes, and added a 128 MiB cache of single values. But
16 callers at 3,900 ranges/s means 4.1 ms each, and the CPU time was 0.9 ms. The rest was the 2 ms spacing of read confirmations:
a read that just missed a round waited out the timer, even when that round had ended long before. Three voters, through the etcd API:

| Version | Ranges/s | Server CPU, µs per range | Gets, thousands/s |
|---|---|---|---|
| Cache, old spacing | 3,886 / 3,920 / 3,642 | 838 / 891 / 1,020 | 180 / 169 / 120 |
| Cache, the timer ends with the round | 6,629 / 6,684 / 6,364 | 1,117 / 1,099 / 1,118 | 166 / 174 / 157 |
| **No cache, the timer ends with the round** | 7,622 / 7,572 / 6,343 | 892 / 915 / 1,043 | 189 / 173 / 126 |
| etcd | 5,520 / 6,079 / 5,911 | 1,188 / 1,089 / 1,146 | 63 / 63 / 60 |

The cache was removed. Its only gain was 16-28% of the CPU of ranges whose keys had been overwritten at random.

Small multi-key reads no longer share their 64 slots with large ones. A read starts as small and restarts as large after 256 KiB,
which wastes at most that much work. Taking the second slot in the middle instead would let 65,536 waiting reads hold 256 KiB each.

## Not done

- Reads still wait while a snapshot is installed. Building the new index beside the old one needs 2.1 GB more at 15 million keys,
  which breaks the 4 GB limit.
- Requests that alias the receive buffer would save a copy and an allocation, but one slow request would hold 64 KiB.
- Under overload the leader refuses about one write for every four that it commits, and each refusal was received and decoded first.
  Pausing the stream instead would save that work, but lease renewals share the stream.
- The Raft library clones each entry, which is 1.6% of the leader's CPU.

## Second release: fewer hand-offs

The target was 32 µs of CPU for a write at 30,000/s. The first release used about 65 µs, and an earlier profile had put half of that on moving work
between threads. The plan was to remove the goroutine hand-offs. **That halved the goroutine wake-ups and saved only 2 to 10% of the CPU.**

Unless stated, seven voters, the proxy and one client in site A share ten cores of a 32-core virtual machine with a load average of 100 to 290.
Slashes separate alternating runs of 4 or 5 s. "Before" is `c115c32`. The load is that of this command, with CPU time and context switches from `/proc`:

```sh
scripts/bench-local.sh ./peerlog "--relays 0 --site-rtt 20ms,30ms,45ms" --rate 30000 --duration 5s
```

### The design

Work runs on the goroutine that has the event, unless that could block or the work is large. The old goroutines remain for those cases, so a backlog is still pipelined.

- **Sockets.** TLS writes to a buffer. A flush of up to 128 KiB tries the socket once, and leaves any remainder to the session's writer.
- **Consensus.** The machine is behind a `CombiningMutex`. A producer that finds it taken does not wait: the loop's goroutine takes its event. Socket writes
  and replies follow the release of the mutex, so a heartbeat waits for neither.
- **The leader** encodes and submits a small batch itself, and one reporter replaces three reply stages. It wakes for an apply only if something waits for that.
- **Reads** on a voter share a batch for as long as they join the same read round. Their own timer is gone.

By reading, a write from site A now crosses 7 hand-offs between the client's call and its callback, instead of about 20.

### Each step

Wake-ups and processor starts are from one execution trace of 1 s on the leader. Each row includes those above it, and the rows were not all run in one series.

| Step | Goroutine wake-ups/s | Processor starts/s | Leader, µs per write | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Before | 37,500 | 5,000 | 68 / 65 | 28.7 / 29.7 | 120 / 118 |
| A flush writes the socket | | | 69 / 66 | 28.9 / 28.3 | 121 / 131 |
| Inline steps and one reporter | | | 68 / 69 | 28.7 / 28.7 | 105 / 104 |
| Reads share the round, the proxy's sockets are direct too, and the first window grows faster | 27,900 | 6,900 | 66 / 68 | 27.8 / 28.4 | 92 / 103 |
| Appends and control messages leave from the step, and no refusal by the assumed rate (one run of 10 s) | 19,200 | 6,800 | 68 | 27.1 | 38 |

The final series also has a shorter search for the start of a watch, which was 2% of the leader's profile because each lock starts one:

| Load | Build | Leader, µs | Another voter | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 30,000/s | First release | 69 / 71 / 68 | 20 / 20 / 19 | 26.6 / 27.6 / 26.7 | 36 / 37 / 35 |
| | Before | 69 / 72 / 71 | 21 / 22 / 21 | 28.6 / 30.2 / 29.3 | 128 / 119 / 122 |
| | After | 70 / 67 / 69 | 21 / 19 / 20 | 28.9 / 29.5 / 28.2 | 46 / 65 / 43 |
| 60,000/s | First release | 37 / 37 / 36 | 10 / 9 / 9 | 30.6 / 30.2 / 30.3 | 46 / 48 / 48 |
| | Before | 39 / 39 / 40 | 8 / 9 / 9 | 51.7 / 36.0 / 40.8 | 385 / 281 / 323 |
| | After | 39 / 38 / 38 | 9 / 9 / 9 | 34.1 / 34.0 / 32.6 | 67 / 91 / 63 |
| 30,000/s, incompressible | First release | 65 / 67 / 64 | 20 / 20 / 20 | 26.8 / 27.7 / 27.1 | 37 / 40 / 45 |
| | Before | 72 / 72 / 68 | 22 / 21 / 21 | 30.9 / 31.1 / 30.3 | 149 / 130 / 136 |
| | After | 67 / 65 / 59 | 21 / 22 / 21 | 28.5 / 29.0 / 32.7 | 65 / 133 / 147 |

The leader's CPU is back at the first release's. From site A the p50 is still 1 to 4 ms higher. With puts alone it was equal in one run, and the cause of the rest is not known.

### The high p99 was a refusal

I blamed the growth of the first commit window, and doubled its gain. In the model of `commit_window_test.go` that cut the first delay from 52 to 32 ms, at the price of
a queue of up to 99 instead of 55 ms in the first second on a slow link. But the real p99 only went from about 120 to 100 ms.

A log of the window showed that it was open after 50 ms. The acknowledged rate still grew by 3% every 10 ms, which is the growth of the **client's** window.
The leader had compared its first backlog with the assumed 4 MB/s and refused a write, and the client had shrunk its window to a few hundred calls.
Rates now count for admission only after the window has caused a queue. The `overload` scenario still served 94% of the capacity, with a refusal p99 of 209 ms (one run).
A new leader's first 100 ms at 30,000/s still have latencies of about 50 ms, which is the p99 of a short run.

With incompressible values there are further peaks when a new log segment is prefaulted, on all seven voters at once. The p99 was 114 / 61 / 117 ms with the prefault
and 50 / 49 / 56 without it. Pacing it at twice the append rate gave 49 to 108 ms against 48 to 118 in seven pairs of runs, so that was not kept.

### Why the CPU did not follow

The leader still has about 11,000 context switches a second, as before. A goroutine that is woken by one that then blocks runs on the same thread, so most of the
removed hand-offs had cost no thread wake-up. The wake-ups come from **packets**. The leader's connection readers wake 5,700 times a second. Each time the polling thread
wakes, and usually starts another to take over the polling. Of 17,900 switches in one second, 4,900 were idle threads that parked, 2,700 their sleeps before stealing a
goroutine, 1,900 the runtime's monitor, 1,700 the poller and 1,500 syncs. The kernel had 35% of the CPU, and the rest of the profile is flat.

| Experiment | Leader, µs | p50, ms | Result |
|---|---|---|---|
| None, with inline steps | 68 / 71 | 29.6 / 29.2 | |
| `GOMAXPROCS=3` on the voters (one run) | 55 | 29.5 | No spare capacity for a burst |
| `GOMAXPROCS=2` (one run) | 45 | 31.0 | The same |
| `GOMAXPROCS=1` | 27 / 26 | 41.1 / 50.6 | It meets the target with a far worse latency. |
| One acknowledgement per tick from the voters that do not decide the commit | 67 / 66 / 62, against 70 / 67 / 69 | unchanged | It delays the fallback to the third site by up to 10 ms. Not kept. |

At 3,000 writes/s on `/dev/shm` the leader uses 1.5 cores, for about 28,000 read and write calls a second. The cost is per batch and per read round, not per write.
To imitate a machine that is slow to wake a thread, a patched Go runtime slept for 200 µs after each wake-up. At 3,000 writes/s the p50 was then 24.6 / 25.3 / 25.0 ms
before and 24.8 / 24.6 / 24.8 after, so the hand-offs were not a large part of the latency either.

32 µs needs fewer batches and read rounds, which costs latency ([batching.md](batching.md)), or a number of threads that follows the load. The second is not built.

### Saturation

```sh
cd compat/peerbench && TMPDIR=/dev/shm go run . -systems peerlog,dragonboat-snappy,etcd -rounds 1 -duration 1500ms -hold 60s -peer-cores 4
cd compat && TMPDIR=/dev/shm go run ./cmd/etcdbench -apis grpc -duration 2s -keys 20000 -etcd-cores 4 -workloads put,get,cas,range,renew,stm-get
```

Seven members and the load share the ten cores, and **the data is in memory**, so syncs cost nothing. Each system holds the window that was best in steps of 1.5 s.

| Held for 60 s | Thousands of puts/s | p99, ms | CPU of all members, µs per put |
|---|---|---|---|
| peerlog | 157 / 217 / 179 | 88 / 61 / 71 | 39 / 29 / 32 |
| Dragonboat with Snappy | 109 / 106 / 111 | 367 / 315 / 121 | 69 / 73 / 68 |
| etcd | 12 / 13 / 16 | 94 / 86 / 209 | 535 / 489 / 374 |

The medians are 1.6 times Dragonboat's, against a target of 2, and 14 times etcd's, against 10. Dragonboat exceeded the p99 of 100 ms in every run, and etcd in one.
Their rates within that limit were not searched for, and are probably lower.

| Through the etcd API, thousands/s | peerlog | etcd | Ratio of the medians | Target |
|---|---|---|---|---|
| Put | 41 / 41 / 38 | 19 / 15 / 17 | 2.5 | 3 |
| Compare and swap | 35 / 40 / 40 | 17 / 14 / 15 | 2.6 | 3 |
| Get | 49 / 52 / 53 | 39 / 28 / 31 | 1.7 | 3 |
| Read-only STM | 18 / 16 / 20 | 17 / 15 / 16 | 1.2 | 1 |
| Range of 100 keys | 2.5 / 2.7 / 3.0 | 3.3 / 3.0 / 3.3 | 0.8 | 1 |
| `KeepAliveOnce` | 38 / 43 / 48 | 59 / 51 / 49 | 0.85 | 1 |

On ten cores the client takes about 70 µs of each get and the gRPC server about half of the other 100, which bounds the ratios. A renewal takes 135 µs against etcd's 70:
it needs a read round, and each stream has three goroutines. A range reads and decompresses each value separately. Neither has one dominant cost, and neither is fixed.
