# A misplaced block was served as another key's value
Area: storage

**Found by** independent model testers, who copied 64 KiB of one value file to the same offset of another, as a misdirected write does.

**How it showed.** Linearizable reads returned other keys' values. Snapshots spread them to every voter and into backups, and `verify` then passed.

**Cause.** A block's checksum covers only its content. A value in the log had the same gap, because a read fetches one block and not its record.

**Fix.** The index holds the checksum of each value's block, and every read compares it. A checkpoint stores these checksums in a trailer of
each key frame, which also names the frame's file and offset. The trailer is the delete of a system key that never exists, so the first release still
loads the file. A new format version would not do, because followers and leaves may be rolled back at any time.

Seeding the block's checksum with its position was rejected: the leader encodes the blocks of a batch for all replicas, whose positions differ.

**Data of the first release.** Its checkpoints have no block checksums. The first fix let cleaning verify and rewrite those values, so a read could return a
misplaced block until the scrub had reached it, and an idle node never got the checksums. With 100,000 keys and 64 KiB misplaced, the first read after the upgrade
returned another key's value. Loading such a checkpoint now verifies every value file and log entry that it refers to, takes the checksums from the verified bytes,
and makes a checkpoint due. Cleaning no longer treats these files specially.

**Left.** A whole value file, or a whole frame of one, that was misplaced before that start. No check on one node can find it. A value file of the first release holds
only values and checksums of its own content, with no key, file number or offset, and the key files hold only locations and lengths. Take two clusters with the same keys and value lengths,
where the second has given the keys of file 2 the values of file 1. The intact data files of the second equal those of the first after file 1 was copied over file 2.

| Option | Why it fails |
|---|---|
| Compare a record's key with the index | Value files hold no keys. |
| Rewrite the old files once | It gives the wrong values valid checksums. |
| Treat two equal files as damage | Equal values make equal files, so a healthy node would discard its data. It also misses a swap. |
| Compare a value with the log entry that wrote it | A value is usually in a file because retention or a snapshot has removed that entry. |
| Replace the old files with a peer's snapshot | The peer's files may be the wrong ones, so this can destroy the last intact copy. |
| Compare with peers before the first read | [Built later](continuous-comparison.md) for voters and followers. An upgraded node cannot serve without a majority of the voters, and an offline leaf could not at all. |
| Make an upgraded node take a snapshot, whose [hash](bug-snapshot-keeps-lost-values.md) compares its values | Tried by compacting the voter's log. The follower with the misplaced file exited with status 7, but only after it had reported ready. With two replicas, the hash cannot say which is wrong. An upstream of the first release sends no hash, and a voter that is caught up takes no snapshot. |

So no fix exists for a sole replica or an offline leaf. With three full replicas, an automatic comparison after the upgrade remains to be tried.
It needs a durable mark for unconfirmed files, and a rule that makes the minority discard its state. Reads are right only if they wait for it.

**Cost.** On average 8 bytes of memory for each key and each change in the history window, and 4 bytes for each key in a checkpoint. The first start after an
upgrade or a rollback reads the live value files, and at worst the whole log. The speed was not measured.

**Tests.** `internal/storage/store/misplaced_test.go` and `indexstore/missing_checksums_test.go`.
