# Batch format: plain metadata, small value blocks
Area: storage

## Problem

One encoding of a batch goes to disk, to six voters and down the feed, and it has three kinds of reader. A replica that keeps only
an index needs keys and no values. A point read needs one value, long after the batch left memory. A watch needs everything.
Compressing the whole batch suits only the third: at 256 KiB, one value would cost the decompression of 256.

## Choice

Keys and indexes stay uncompressed in front, so decoding them aliases the input and costs 0.14-0.20 µs per change. Values follow in
blocks, each with its own checksum, so a point read verifies exactly what it read and the log does not have to.

Block size, for 256 puts with 40-byte keys and 1 KB JSON-like values. Three alternating runs at a load average of about 150, so the
times are inflated: the 16 KiB row later measured 0.9-1.0 µs and 2.9-4.4 µs.

| Block | Stored bytes per put | Encode, µs per value | Decode one block, µs |
|---|---|---|---|
| 4 KiB | 332 | 1.9 | 1.6 |
| **16 KiB** | 292 | 1.5-2.1 | 5.1-6.6 |
| 32 KiB | 282 | 1.3-1.7 | 9.2-11.0 |
| 64 KiB | 273 | 1.2-1.5 | 20.7-22.8 |

Going from 16 to 64 KiB saves 6.5% of the bytes and nearly quadruples the cost of a read. Going to 4 KiB adds 14% to every copy on
disk and on the network. A read-heavy deployment could prefer 4 KiB, and readers accept any block size.

## Codec

| Codec | Stored bytes per put | Encode, µs per value, JSON-like / random | Decode one block, µs |
|---|---|---|---|
| **S2** | 292 | 0.88-1.01 / 0.55-0.64 | 2.9-4.4 |
| MinLZ, fastest level (May 2025 revision) | 285 | 1.01-1.14 / 0.46-0.53 | 3.0-3.5 |

Four alternating runs. S2's encoder is deprecated in favour of MinLZ, which I learned from the linter after the format was written.
The two tie, and MinLZ limits a block to 8 MiB, so S2 stays. Each block has an encoding byte, so adding a codec is cheap.

## None, S2 or zstd in a cluster

All three are behind `batch_compression`; zstd uses its fastest level. Commit `af46656`, seven voters on one idle 32-core machine,
JSON-like values, three alternating runs with `PEERLOG_BATCH_COMPRESSION` set:

```sh
scripts/bench-local.sh ./peerlog "--relays 0 --site-rtt 20ms,30ms,45ms" --rate 30000 --duration 4s
scripts/bench-local.sh ./peerlog "--relays 0" --rate 400000 --duration 1500ms --puts-only
```

| | None | **S2** | zstd |
|---|---|---|---|
| p99 at 30,000/s, ms | 28.8 / 27.7 / 28.6 | 38.1 / 26.8 / 26.5 | 27.4 / 27.0 / 27.1 |
| Leader CPU there, µs per write | 69 / 65 / 67 | 78 / 64 / 63 | 72 / 69 / 71 |
| Thousands of puts/s from one saturating client | 174 / 281 / 273 | 145 / 327 / 304 | 233 / 265 / 248 |
| Leader CPU there | 27.3 / 18.8 / 19.1 | 22.3 / 12.7 / 13.2 | 15.1 / 13.3 / 13.9 |
| Another voter's | 10.1 / 4.3 / 4.5 | 8.2 / 2.8 / 2.8 | 2.7 / 2.4 / 2.5 |
| Bytes per put and replica | 1,096 / 1,086 / 1,067 | 340 / 346 / 343 | 205 / 207 / 204 |

The first run was the first on a fresh machine, whose memory is slow on first use. No compression costs more CPU than S2, because the
leader encrypts and sends six copies. zstd came closer than I expected: 40% fewer bytes for 10% more leader CPU at the normal load and
a fifth of the peak rate. S2 stays the default for the peak, and because every read and every leaf's filter decodes blocks.

The first comparison showed three identical columns: the encoder ignored the setting, and the test checked only the block function.

## Not tried

Prefix compression of keys. It would force a copy of every key at every replica, and keys are 14% of a compressed put here.
