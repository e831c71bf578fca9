# A leaf served revisions that `Compact` had removed
Area: clients

**Found by** three independent model testers, with no fault.

**How it showed.** A linearizable etcd read at a compacted revision failed on voters and followers, and succeeded on a leaf.

**Cause.** The compaction index is a system key, and the feed of a leaf dropped every system key.

**Fix.** The feed passes that one key to a leaf of protocol version 2, which syncs it like a change. A snapshot does not carry it,
because a leaf has no read history from before its snapshot. A leaf that missed the request in that way can still replay older events to a watch.

The first fix also passed the key below cluster version 2. An independent model tester then rolled a leaf back, and its `log read` gave
5 of 316 events. So a leaf still ignores a `Compact` that it receives before the cluster version has risen.

**Rejected.** A leaf could ask a voter at each read of a past revision, but that fails offline, and opens a connection from every truck.

**Tests.** `TestLeafHonoursCompact` in the simulation, and `TestLeafGetsCompactionsOnlyFromClusterVersion2`.
