# The maximum write rate, and the bytes through the leader

## The problem

On one machine the evaluator goroutine limited the rate to about 150,000 mixed writes/s across sites. On separate machines the leader's link
did, below 60,000: a JSON-like write of 1 KB arrived as 1,094 bytes and left as 1,908.

## The evaluator

Six generators offered 230,000 writes/s for 3 s to seven voters on 32 cores, with round trips of 20, 30 and 45 ms. Each row includes those above it.

```sh
experiments/writepath/measure.py ./peerlog --seconds 3 --sites AABBCC --rates 230000
```

| Change | Thousands of writes/s served, in three alternating runs |
|---|---|
| None | 117, 139, 136 |
| A cache of fences, and a bit for each sequence with an outcome | 150, 165, 164 |
| Only the keys near a scan are ordered | 163, 178, 187 |
| The connection's goroutine looks up the key of a put | 174, 179, 186 |
| The evaluator reads between the steps of an apply | 199, 207, 213 |

## Bytes

| At 30,000 JSON-like writes/s | Received | Sent |
|---|---|---|
| Before | 1,079, 1,084, 1,091 | 1,866, 1,700, 1,886 |
| Requests with S2 | 393, 378, 386 | 1,894, 1,872, 1,885 |
| And the log with zstd | 392, 377, 389 | 1,243, 1,221, 1,237 |
