# The write path, bottleneck by bottleneck

The start was `ddc53b8`: 182,000-192,000 puts/s from one client to seven voters. Unless stated, figures are three alternating runs
on an idle 32-core virtual machine, with 1 KB JSON-like values. [docs/performance.md](../docs/performance.md) has the roofline.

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
