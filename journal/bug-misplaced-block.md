# A misplaced block was served as another key's value

**Found by** independent model testers, who copied 64 KiB of one value file to the same offset of another, as a misdirected write does.

**How it showed.** Linearizable reads returned other keys' values. Snapshots spread them to every voter and into backups, and `verify` then passed.

**Cause.** A block's checksum covers only its content. A value in the log had the same gap, because a read fetches one block and not its record.

**Fix.** The index holds the checksum of each value's block, and every read compares it. A checkpoint stores these checksums in a trailer of
each key frame, which also names the frame's file and offset. The trailer is the delete of a system key that never exists, so the first release still
loads the file. A new format version would not do, because followers and leaves may be rolled back at any time.

Seeding the block's checksum with its position was rejected: the leader encodes the blocks of a batch for all replicas, whose positions differ.

**Left.** Locations from a checkpoint of the first release have no checksum. Cleaning verifies their whole log entry or value file before it
copies them, and rewrites such value files. Until then a read can still return a misplaced block that the scrub has not reached.

**Cost.** On average 8 bytes of memory for each key and each change in the history window, and 4 bytes for each key in a checkpoint. After an
upgrade, cleaning rewrites every value file once. The speed was not measured.

**Tests.** `internal/storage/store/misplaced_test.go`.
