# Snapshot transfer and restore
Area: feed

**Problem.** A 15 GB snapshot takes minutes, over links that are cut and readdressed, while the log grows by 30 MB/s. The
known failure is a loop: the log after the snapshot is gone by the time it is installed.

## One stream

The plan had a stream for snapshots and another for the feed. Then the hold on the log must pass from one to the other,
possibly on different upstreams. Chunks now travel in the feed stream, so one subscription holds the log from before the
export until the child's pings report it applied. After a cut the hold stays for 10 minutes. Heartbeats and ReadIndex
replies share the stream too, and a read-only node needs one connection.

A 1 MiB chunk takes 8 s at 1 Mbit/s, which a 2 s timeout cannot tell from silence. Messages are therefore split into frames
of 32 KiB, and the timeout applies to each frame. That costs the receiver one copy.

## Replay or snapshot

"Whichever is smaller" alone is wrong for a small, hot store: half a second of peak traffic can exceed it, so every roam would
install a snapshot and end the node's watches. A backlog under 10 s or 16 MiB is always replayed. A leaf's replay counts as
at least 1/256 of the log, because its upstream reads all of it. Sizes are compared once per subscription.

## Seeing a slow link

- First attempt: the sender is behind when its writes block. Flow control accepts megabytes before it blocks, so a
  simulated follower at 100 KB/s was 45 s stale and still reported `live`. The sender now compares the child's applied index
  with what it had sent three pings earlier.
- A leaf's backlog is the log scaled by its share of the store. The share was computed once, which could be on an empty
  store, and the backlog then stayed 0. It is now computed for each catch-up.
- The backlog was summed from segment sizes, which include preallocated space. It moved in steps, so a link at a third of
  the write rate was reported after 40 s, and the warning flapped during a 15 GB transfer. The log now computes it from
  entry offsets, and the trend ignores the snapshot's estimated total.

## Resuming at another upstream

Any upstream can resume a cursor, but only if it has the log since the scan began, and with a short retention only the
sender does. A fault run lost 28 of 70 MB because the next search picked another voter, which silently started again. The
join now names the index that the staged snapshot needs, and an upstream without it refuses. The child gives the staged
bytes up only after 5 s plus 1 s per 10 MB, at most a minute, which covers a restart of the sender.

## Outlasting the log

Two 15 GB transfers over links of 34 and 39 MB/s, against 27 MB/s of writes, started again from zero: the scan held the log
from its start, and the sender's disk filled.

| Option | Verdict |
|---|---|
| Hold more log | The disk was the limit. |
| Start a second scan that omits the staged values | Not built. It lists every key again, and the receiver must index what it has staged to find deleted keys. |
| Send the log during the scan | Chosen. The hold follows what the receiver has synced. A change to a key that the scan has yet to read is left out, so on uniform keys about half of the log is never sent. |

On a link slower than the writes the scan would then never end, and the receiver's disk would fill. So one chunk in eight is
always keys. The backlog also stopped showing a slow link until the scan reached the busy keys, so the sender now reports the
bytes logged, and the receiver compares its rate with that.

## Reading ahead

A paced stream buffers little, so a sender that alternates between reading and writing leaves the link idle during each
read. One chunk is now read ahead. For 1 GB over loopback, alternating, at load averages of 70 to 90: 6.0, 6.1 and 7.3 s
without it, and 4.7, 6.2 and 7.2 s with it. That shows no clear gain: over loopback the reads are the limit. The expected
gain, where link and disk have similar rates, has not been measured.

## The log index after a restore

| Option | Verdict |
|---|---|
| old index + 2^40 | Restoring the same backup twice repeats the first restored cluster's fencing tokens. |
| Unix time in microseconds | Chosen. Above every earlier history that averaged under a million writes a second, and below 2^53, so JSON readers keep it exact. It trusts the clock, so a flag overrides it. |

A higher index is not enough. A lock in the backup would come back with its old token, which the old cluster may have
superseded, so restore deletes the lock keys. Revoking every lease was simpler, but deletes data with long TTLs.

Running restore on each voter's machine would avoid copying, but two voters restored from different backups would diverge
silently. One command writes them all, from one source, and renames the directory into place at the end.
