# One image for many new followers
Area: feed

**Problem.** A snapshot of 15 million keys moved at 40 MB/s on four cores. Neighbors in key order lie in different blocks, so each value costs a read and the decompression of 16 KiB.
With S2 that was 11 of 17 µs for a key, and the read took 4. An upstream read one chunk at a time, so ten new depots shared that rate, and trucks queued behind them.

**Decision.** A follower writes the chunks of the user keys to a file while its first empty receiver asks for them. Later ones read the file. Each chunk already states where its stream continues,
so a receiver goes on with an export of its own after the last chunk, and also if the image is damaged, outdated or evicted. The format is unchanged. Leaves have their own reader.

| Option | Why it lost |
|---|---|
| Keep an image ready in the background | It needs a second copy of the data and a pass over it every few minutes, for a rare event. It is the way to link speed for the first receiver. |
| Export in the order of the blocks, so that each is decompressed once | It removes the cause, but a cursor would no longer mean the same on every replica, and the index has no such order. It was not built. |
| Sort a window of keys by block | A window of 256,000 among 15 million random keys has about 1.1 keys in each block. |
| An image for followers that have data | Their own export compares their values with the sender's, which detects a lost history. |
| An image on voters | It would compete with the log for the disk, and use the headroom that admits writes. |

`go test ./internal/replication/snapshot -run '^$' -bench Snapshot` measures the sender alone, with no network. The rates are MB/s for each receiver.

| 200,000 keys, zstd, a quiet machine | Cores | 1 receiver | 10 receivers |
|---|---|---|---|
| No image, as before | 4 | 35, 39, 41 | 3.7, 4.3, 4.3 |
| A new image | 4 | 34, 39, 40 | 33, 38, 42 |
| A built image, in the page cache | 4 | 2,098, 2,568, 2,169 | 709, 800, 902 |
| No image | 16 | 47, 51, 41 | 4.9, 5.0, 5.1 |
| A new image | 16 | 45, 43, 45 | 38, 42, 36 |

So only a built image reaches 1 Gbit/s. More cores hardly speed up the first build, although about six seemed enough from its CPU time: a chunk uses at most eight workers, with serial steps between its read and its compression.
Real links and 15 million keys were not measured.

## Large pages of a range

A range read its values one at a time. A page of 64 KiB or more with no limit or filter now reads them on up to half of the cores, for one scan at a time, and `peerlog get` asks for the next page
while it prints. With `experiments/member-scale/measure.sh` on a quiet machine with 32 cores, `get --prefix` of a million keys took 29.2, 29.3 and 30.3 s at bcb19bd, and 12.1, 12.7 and 13.1 s at b100873,
alternately. The two parts were not timed separately, and the new commit also has zstd as the log's codec, which is slower to decode.

The target of 5 s is missed. The server still builds one page at a time, and reads a quarter of each page twice, because a read first runs with the budget of a small one.
