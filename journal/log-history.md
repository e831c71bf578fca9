# History below the live log
Area: storage

## Problem

A snapshot holds keys, and an install reset the log. Appended events exist only in the log, so every install lost some, and
`peerlog log read` started at whatever the node still had and exited 0. Three trials showed it:

- Replacing all seven voters as the runbook said left 0 of 288 events.
- A leaf that was offline for 16 s chose a snapshot, and never saw a command that was appended meanwhile.
- `etcdctl compact` hid every older event from the native API too.

## Where to keep the old entries

| Option | Result |
|---|---|
| Gaps in the live log | Rejected by reading the recovery code. It needs consecutive file numbers, and takes a lower index for a replaced suffix. Raft, the key index and the cleaner would all have to learn about gaps. |
| Never install a snapshot within retention | A new voter would replay up to 400 GB before it could vote. |
| Forward reads below the oldest index to another node | It needs no storage, but the events still vanish with the last node that has them. |
| **Read-only segments below the base, with their own manifest** | Chosen. The segment format, the checkpoint and the write path do not change. |

The invariant is that consensus, recovery and value locations use only the live log. It is why damage in the history can simply
drop a segment, and why retention can drop history without cleaning.

A prototype of 185 lines passed 456 crash images. Building the real thing changed five things:

- **The start of the history is stored.** The plan derived every gap from the listed segments. But a leaf that installs a snapshot,
  receives no entry and installs another has no segment at all. Its gap then looked like the time before it joined, which a leaf
  does not copy. Damage to the oldest segment had the same effect.
- **The manifest names the filter only after the reset.** An install that changes a leaf's prefixes first writes a manifest with no
  filter. If it named the new one, the repetition of the install after a crash would keep entries of the old prefixes.
- **A permanent gap needs no flag.** The plan was to mark the range that a restore skips. It is instead a skip in log indexes between
  two entries with adjacent Raft indexes. The backfill sees no gap and copies it as it is, and a reader fails there as compacted.
- **Log indexes are not in the manifest.** Listing them would make an install read an entry of each of 6,250 segments while reads
  wait. The store finds them by binary search instead, and the log stays ignorant of batches.
- **Copies stream to the file.** The prototype built each segment in memory, which is 64 MiB.

The fault test stops at every file operation of a reset, of a copy in each direction and of a trim: 159 positions for a dense log
and 68 for a sparse one, and 31 and 13 failed syncs.

Three runs each, on a 32-vCPU virtual machine at a load average of 15:

| Operation | Result |
|---|---|
| Reset that keeps 6,250 segments, the count of a 400 GB log | 10, 17 and 21 ms |
| One commit of a copied segment with that many listed | 4.8, 5.3 and 9.0 ms |
| Copy, committing each 64 MiB segment | 852, 1,014 and 1,040 MB/s |
| Copy, committing each MiB | 93, 99 and 150 MB/s |

```sh
go test ./internal/storage/wal -run '^$' -bench ResetKeepingHistory -benchtime 100x -count 3
go test ./internal/storage/wal -run '^$' -bench CopyHistory -benchtime 16000x -count 3
```

A commit costs three syncs and makes a file, so a copy should commit by time and not by message.

## What a reader does at a gap

Failing at once would end every watch at every install, as before. Waiting without a limit would hold a client on a new voter for
the hour that it takes to copy 400 GB, while six other voters have the range. So a watcher waits 5 s for one index and then ends as
unavailable. Both client libraries resume after that, elsewhere if they can. The 5 s are a judgement, and were not measured.

A lock's waiter does not wait on the node that serves it, because it can read the current keys instead.

## One log index of any size

One range delete with previous values made one response. Above 128 MiB the client took it for a lost connection and asked the next
voter. With 20,000 values of 100 KB, that made all seven voters exceed 8 GB.

| Option | Result |
|---|---|
| Refuse above a limit | Explicit, but the events stay unreadable. Kept for receivers that need an index whole. |
| Split at the usual 256 KiB | Tried. Ordinary transactions then arrived in parts, and etcd's fragments became smaller than etcd makes them, which a test caught. |
| **Split at 4 MiB, if the request allows it** | Chosen. |

On a `peerlog dev` cluster of three voters, 20,000 compressible values of 100 KB were put and deleted at once. Then
`peerlog log read big/ --from-index N --previous` printed all 2 GB in 18.8, 18.8 and 20.3 s, with a peak of 128 to 153 MB in the command.
The highest peak memory of a voter rose from 337 to 426 MB. The command of version 1 got its error in 0.3 s.

A partial response needs no flag: its last event is above its log index. The client resumes by counting the events that it has seen
of that index. `WatchBatches` promises whole transactions, so it joins the parts unless the caller asks for them.

etcd's `clientv3` drops a response of another watch that arrives between two fragments, so one watch holds the stream for a whole
revision. It also closes a watch that is cancelled after its start with no error, and recreates one whose stream ends as unavailable.
The only error that reaches the caller of one running watch is a compaction, so that is how a watch without fragments is refused.

"The previous value is gone" needs no field on the wire either. A delete, or a put with a version above 1, always replaced
something, so the client can tell even with a node of version 1.

## etcd's compaction index

It now applies to etcd's watches and reads only. One case remains: the leader cannot tell which API a forwarded write came through,
so a native transaction that both writes and reads at an index below the compaction is refused, with an explicit error. A flag in
the operation would change the bytes that identify a retried request.
