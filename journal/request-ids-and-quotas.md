# Request IDs at the peak rate, and shares of the replicated quotas
Area: writes

## The problem

Every caller's ID was kept for 24 hours under one cap of 2 million. That is 23 writes/s, or 67 s at the peak rate. One member with a single
prefix could use up the IDs, the sessions and the leases of all, and `member remove` needs an ID or a session itself.

## Options for the IDs

| Option | Verdict |
|---|---|
| A higher cap | A day at 30,000/s is 2.6 billion IDs, about 650 GB of index. |
| IDs on the voters' disks | A second storage engine, with cold reads in the serial evaluator. Not built. |
| A producer as a session with a name | A session drops outcomes by what its client declares, which an etcd caller or a shell loop cannot do. |
| Only the highest number of a producer | A number that is overtaken would pass for a duplicate and be lost. |
| **Ordered IDs with a bound** | Built for sequences and UUIDv7s. The lowest is evicted, and a bound then refuses it, so any window is safe. One key for each ID. |
| **Strings with a window** | Built. Nothing can refuse a forgotten string, so it is never evicted early. Two keys for each ID. |

The kind is part of the string, not a new field. So it passes through released clients and forwarding nodes, `--request-id` and the etcd
metadata unchanged. The cost is two reserved prefixes, and one more lookup for each ID, because cluster version 1 stored every kind as a string.

Timed IDs do not use the share rule. Every member that uses UUIDs fills whatever it is given for a day, and after a few such members nothing
would be left for a new one. A full quota evicts from the member that holds the most instead, and refuses nobody.

An expired producer must be refused, but a plain name cannot be told from a new one. So a plain name keeps one key for ever, and only a
producer that a UUIDv7 names ends.

## Shares

The count of each member is a system key. Deriving it at each election would read a million leases. Released voters do not maintain these
keys, so they begin at cluster version 2, and a migration with a cursor adds the existing leases and sessions while those change.

Deleting the strings of a removed member would let a retry apply twice if the member is added again. They stay until they expire, but count
against nobody. Twice the capacity bounds the total.

## Measurements

`GOMAXPROCS=1 go test ./internal/state/kv -timeout 0 -v -run RequestIDMemory/KIND -request-ids 100000000` sends 30,000 IDs per simulated second
through the evaluator and a store with real files, at the default quotas. It reports after every 10 million:

| Kind | IDs | Keys | Index | Go heap |
|---|---|---|---|---|
| Timed | 100 million | 4.0 million | 616 MB at every report | 169 to 289 MB |
| Sequence, one producer | 100 million | 262,000 | 126 MB at every report | 173 to 187 MB |
| Strings with a window of a minute | 50 million, then stopped | 3.6 million | 558 to 560 MB | 168 to 243 MB |

On `peerlog dev --voters 3`, at a load average of 60 to 90 on 32 cores, 3,000 workers offered 30,000 one-byte puts a second with no failure.
Through the Go client: 4.5 million timed IDs in 150 s, 600,000 sequence numbers in 20 s, and 2.48 million strings with a window of a minute
in 92 s, which is only 26,900/s. Through the etcd API: 600,000 timed IDs in 20.6 s, and 600,000 sequence numbers in 20.1 s. The leader
ended at 1.4 GB resident.

## What failed

- A producer first evicted only in steps of 256, so one with 1,024 to 1,279 outcomes was refused at its share instead of shrinking. With
  smaller steps, each scan began at the producer's prefix and passed every unapplied eviction. It now begins at the floor.
- Beside 3,330 workers that repeat each ID twice (`chaos --scenario heavy-use --size medium`), the light user's p99 was 73 to 174 ms in six runs,
  against a limit near 80 ms. The shorter scan did not cure that. Lookups and replays counted as almost no work, so their batches ran long.
  With that work counted, four runs gave 36 to 78 ms. The load average also fell from about 70 to about 40, so the cause is not proven.
- Strings cost about twice the CPU of the other kinds. A fifth of that is checkpoints of their 3.6 million keys. The profile has no single hot spot.
