# Disks that do not fill
Area: storage

Replaced later: the voters' retention on a full disk, by [retention-floor](retention-floor.md).

## The problem

With a 400 MB file system for each of three voters, one writer of new keys filled all three within the same second. From then on no delete,
member change, read or backup worked, because each needs a quorum that can append. Separately, a disk that another program had filled never
freed its own log, although over 99% of it was overwritten: dropping a segment first needs a value file, a checkpoint and a manifest.

## Options for the refusal

| Option | Verdict |
|---|---|
| A configured limit on the data, with a latched alarm, as in etcd | It needs a number from the operator, ignores other programs' files, and needs a command to clear. Not built. |
| Refuse when the leader's disk is low | One voter's full disk would stop all writes for as long as it leads, and a leader with a large disk would fill the others. Not built. |
| Refuse when any voter is low | A minority would stop the cluster. Not built. |
| **Refuse unless a majority has room** | Built. The leader asks each voter every 101 ms, or every 2 s while it has over 4 GiB. |

A threshold alone is too slow: at 100 MB/s one interval is the whole margin of a small disk. So a measurement is a budget. It records how many
bytes the leader had applied when it asked, and writes wait, as overloaded, once the applied and in-flight bytes have used the reported room.
Only a measurement with no room gives the final refusal.

The margin is a fraction of the store's own files plus the free space, not of the disk. With the disk as the base, a laptop with 10 GB free
of 1 TB would have refused every write of a development cluster.

## What else was needed

- **Deletes freed nothing.** Cleaning ran only when the log grew, the history window kept the deleted values, and a value file had to be
  half empty. Near the margin the store now releases the whole log and rewrites files that are under 90% live.
- **Files of 64 MiB** were five times the margin of a 400 MB disk. They now have at most 1/128 of the space.
- **A reserve file** of one segment and one checkpoint is deleted when the disk is full.

## What failed

- The first version deleted the reserve only after a failed write. On tmpfs that write was the log's manifest, whose failure stops the log, so
  every voter reopened its storage once. The store now deletes it as soon as it sees under 1 MiB free.
- The first version sized segments by `statfs`. Under a quota, which `statfs` does not show, one preallocated segment took all the room that
  cleaning had made, and puts of a single key were refused. The store now tells the log its capacity.

## A leaf that its own keys have filled

The deletes that would free it follow puts that it cannot store, and a snapshot needs space beside the old state. So it must discard its data.

| Option | Verdict |
|---|---|
| Discard whenever the disk is full | A leaf whose keys do not fit would lose its readable copy, and download for ever on a metered link. |
| Read the size from a snapshot's first chunk | A chunk for each check, and the upstream holds its log for it. |
| **Ask a voter for an estimate every 30 s** | Built. The leaf discards once that fits. After a download that did not fit, the estimate must first fall by a fifth. |

A leaf also waits after a reopening that leaves it less than its working space. The free space alone does not show a quota.
`TestLeafFilledByItsOwnKeysRecoversOnceTheyFit` puts 7 MB for a disk of 6 MiB, and then deletes two thirds.
Followers are left out, because one may be the last full copy.

## Result

`peerlog dev --voters 3` with a 400 MiB tmpfs for each data directory, and six loops of `peerlog put` with random values of 1 MB: the
refusals began at 404 MB of keys, with 12 MiB free on each voter and no failed write to disk. A backup and `member remove` worked.
After `del --prefix` of a third of the keys, a put succeeded 0.2 s later. After `cat /dev/zero` had filled all three disks, each freed 41 MiB,
and 12 of 12 puts succeeded.

Open: a named request that only deletes is refused only if its result exceeds 4 KiB, although every outcome takes space. A quota is learned only by exceeding
it, which costs one reopening of the storage, again after each hour.

## Why a strict reserve does not end the last four cases

The proposed rule was that growth needs a full `RESERVE`, and that only reclaiming may shrink it. It would keep a node from using up its own reserve, and was not built, because it ends none of these cases.

| Test | Why no rule for writes helps |
|---|---|
| `TestKnownIssueHardLinksOnFullDisk` | The start must copy the active segment or begin another, and another program has every free block. |
| `TestKnownIssueFullDiskWithoutReserve` | A segment can go only after its live values are copied, and the reserve is already gone. |
| `TestKnownIssueInstallWithNoFreeBlock` | A manifest must be written before any segment is deleted. |
| `TestKnownIssueFullStateDisk` | The live values exceed the state's disk. |

Each test shows that the store waits, and that it continues with every value once space is added. They replace cases on real processes and mounts, which needed root.
