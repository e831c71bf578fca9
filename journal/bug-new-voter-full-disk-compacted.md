# A watch on a new voter with a full disk ends as compacted
Area: storage

**Fixed** by [the rule that only the log search concludes a compaction](watch-gaps.md).

**Found by** a checked run of client calls under random faults.

**Symptom.** A new voter installed a snapshot at index 18731, and its disk was filled 1.3 s later. A Go watch there, from index 18304, then ended with
"the oldest available index is 18732", although that range was within `retention_bytes`. No event was lost, and the watch did not skip any in silence.

**Cause.** Readers wait for the oldest gap only while the node means to copy it, and `listPendingGaps` omits that gap once the log fills its retention limit.
[That limit follows the free space](../docs/operations.md#retention). On three real voters with a log of 50 MB, the filler lowered it from 175 MB to 147 KB.
The voter then reported a complete backfill, and `watch --node` from index 2 ended as compacted, while the other voters had that index.
Within about 2 s of the filler's removal, the voter had copied the log and served the same watch. So the refusal sounds final and is not.

A watch of the Go client that may move is not affected, because it asks the other voters before it reports a compaction.
One that is bound to the node is. By the code, so is an etcd watch, which gets the node's own answer.

**Rejected.** These changes to the voter were considered.

- The voter could keep the gap pending while its disk sets the limit. But with the default of 400 GB, most disks set the limit all the time.
  A watch below it would then wait forever, and the backfill would never be complete.
- It could do so only while the disk is full. It does not know whether another voter has the index, so a range that every voter has dropped would
  wait too. The Go client's search for the log restarts its timeout for a voter that confirms the watch, so that search could wait as long as the disk is full.
- It could ask the other voters before each refusal, and answer `unavailable` if one has the index. That is the complete fix. It adds a network
  round to the watch path, and a client with one endpoint would retry forever on a voter whose disk is simply smaller.
