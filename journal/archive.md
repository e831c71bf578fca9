# An archive of committed entries

## The problem

The log holds 4 to 12 hours at the peak rate, and carriers must keep records for six months. Overwrites of one unrelated key expired a tester's invoices.
A restore could only return to a backup, so a bad deploy cost up to a day of writes.

## What is copied

| Option | Why not |
|---|---|
| A client that stores the responses of a watch | It was the first design, because it needs no change to a node. A watch has no system keys, so a replay would lose leases, claimed jobs, request IDs and the marks of outboxes. It would also decompress and compress every value, and a log index does not show that two histories differ. |
| The voters' segment files | They differ between voters, so the archiver could not change its source. |
| A voter uploads | Every voter would need credentials, and a slow object store would be a fault of a voter. |
| **Committed entries, over the backup's stream** | Chosen. The batches stay compressed, a restore applies them as it does the tail of a backup, and the Raft index and term identify a history. For prefixes, the filter of the leaves coalesces them. |

A node skips only entries at or below the floor. Otherwise it refuses, and the archiver asks the next voter. A gap needs no record of its own:
each batch has the log index that it starts from. The stream confirms every 200 ms that its node is current, so a voter in a minority cannot hold an archiver idle.

## Two archivers, and crashes

| Option | Why not |
|---|---|
| A lock in the cluster | It does not exclude another cluster's archiver, or an upload that was delayed past the lease. |
| Objects named by their first and last index | Two archivers cut at different entries, and both objects would exist. |
| **Create-only objects named by their first index** | Chosen. One writer wins each name, and the other continues after the winner's object. A retried upload is the same case. |

That needs `If-None-Match`. A server that ignores the header would break the chain in silence, so each start creates the object `id` twice.
A chain cannot show the loss of its last objects, so `head` repeats the latest header. It also saves a listing at each start.

## The hold

Each voter reports two floors: the one for the retention, lowered to the oldest archive, and the one for the largest log that its disk allows.
The leader takes the first from its own log, and the highest of the second from all voters. The floor therefore rises only as far as the smallest disk needs.
A plain switch from "held" to "not held" would have expired the whole backlog at once.

The rules of `models/retention` are unchanged, because they hold for any rising floor. The setting that refuses puts instead of leaving a gap is not built.

The registration is also the grant. A new flag on members would have needed another marker in the member list of version 2,
and "whoever reads every key may take a backup" would have widened existing grants at the upgrade.

## Reads by time

A leader's clock can step back. Each header has the highest time so far, on which a binary search finds the start, and the largest step back so far.
A read with `--until` stops once the first exceeds its end by the second, so it is exact without reading to the end of the archive.

## The library

`minio-go` does the signing, retries and multipart uploads. It gets static credentials and an explicit endpoint, so it contacts no metadata service.
The AWS SDK was not tried. The tests run against SeaweedFS 4.18, and no other S3 server has been tried.

It adds 3.1 MB to the executable, which has 37.8 MB. A start of `peerlog version` took 15.3, 15.3 and 16.6 ms before, and 17.8, 17.2 and 18.9 ms after, on a busy machine.

## Measurements

Three voters, the load generator and the archivers shared 6 cores, with all files in memory. The load was 30,000 puts of 1 KB a second.
Each row is one run, and the lag was sampled every 5 s. The effect on the latency of writes was not measured.

| Destination | Values | Content | Duration | Lag | Archiver's CPU time | Peak memory |
|---|---|---|---|---|---|---|
| Directory | JSON | Everything | 20 s | 2 to 12 MB | 1.0 s | 137 MB |
| Directory | JSON | One prefix that matches all | 20 s | 7 to 12 MB | 1.4 s | 123 MB |
| Directory | Random | Everything | 20 s | 19 to 21 MB | 2.8 s | 148 MB |
| Directory | Random | One prefix that matches all | 20 s | 8 to 24 MB | 3.0 s | 147 MB |
| SeaweedFS | Random | Everything | 30 s | 11 to 28 MB | 7.0 s | 149 MB |
| SeaweedFS, just started | Random | Everything | 20 s | 124 to 410 MB | 3.3 s | 209 MB |

In the last row the archiver began only after about 12 s, and was catching up when the load ended. Its first start against a new SeaweedFS took as long with no load.
The two directories gave the same output for all 1.2 million events. A restore of them took 8 s. With JSON values the archive of a prefix had 189 MB, and that of everything 118 MB.

Without the hold, the test with kills ends with a gap of 1,898 events. Without the floor for the disk's room, the voter with the small disk stops keeping up.
A read first took the marker of a succession, an events-only entry with no log index, for missing puts and deletes.

## Faults found by a second test

| Fault | Seen | Rule |
|---|---|---|
| After `recover`, `backup --archive` added the successor's backup to the old URL. A restore then chose the old history, whose Raft index was higher. | On real processes | The backups and the log of one URL have one founding index. |
| An archiver of the old URL reported its position before it exited, so the successor showed a lag of 0 with nothing archived. | On real processes | A report names its history. |
| A second URL under one name moved the hold of the first. | In a test of the commands | A name is bound to the `id` of one URL. |
| One write with a time far ahead ended each later restore by time before it. Writes of version 1, which have no time, all counted as early enough. | In unit tests | A time that selects no single point is refused, and `--through-index` selects one. |
| A read from a server that stalled within the body never ended. | In a unit test | A connection times out after 2 minutes without progress. |
| A stalled archive made puts fail on a small disk. | On real processes | The hold leaves a fifth of the disk free besides the reserve, up to 4 GiB. |

For the last, three voters shared one file system in memory, and took random puts of 1 KB for 15 to 30 s. The leader learns of a voter's free space up to 2 s late.
Tripling the reserve also ended the refusals, but left the hold too little room on a disk of 64 MB.

| Disk | Puts a second | Archive | Margin | Refused puts in each run |
|---|---|---|---|---|
| 2 GB | 20,000 | Stalled | No | 0 |
| 1 GB | 30,000 | Stalled | No | 0 |
| 512 MB | 30,000 | None | No | 0 |
| 512 MB | 30,000 | Stalled | No | 6,035 |
| 512 MB | 30,000 | Stalled | Yes | 0, 0, 0 |

These gave the expected result, once each on real processes:

- With two voters paused in turn under load, an archive of everything (27,499 events) and one of two prefixes gave the cluster's output.
- A restore to a time had the keys, claims, delayed jobs, leases, request IDs and consumer cursors of that time. A member that was removed later did not return, and a moved outbox continued.
- A restore refused a truncated, missing or exchanged backup, missing segments and an empty `head`.

Area: backup
