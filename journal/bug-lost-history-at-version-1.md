# After a forced recovery at cluster version 1, a node with the lost writes rejoined

**Found by** an independent model tester. Once the new log was compacted, the returning voter answered a linearizable read with the lost value.

**Cause.** The [term boundaries](bug-lost-history-undetected.md) travelled only in a start entry, which needs cluster version 2. A snapshot omits the values
that are older than the receiver's log index, so the voter kept its own.

**Fix.** At version 1 the leader logs the boundaries as an ordinary batch of system keys, before its boot entries. Nodes of the first release store, copy and ignore them,
which was run with released voters, a follower, a leaf and a relay.

A recovery that the first release leads logs no boundary and can repeat terms. [A hash of the omitted values](bug-snapshot-keeps-lost-values.md) covers that.

That hash misses a lost value that was overwritten. So the receiver of a snapshot also looks for each unexpired request ID of its own, because no leader drops a string early,
and version 1 stores every ID as one. A missing ID counts as a mismatch of values. That covers a voter or follower that returns within 24 hours of a lost write with an ID, such as any write of the CLI.

**Cost.** One more entry for each recovery election at version 1. The receiver of a snapshot scans its expiry keys once.

**Not fixed.** After a recovery by the first release, that node does not always exit, and its older log then keeps the lost changes (`lost_history_of_first_release`).
Dropping that log was rejected: the node cannot be told from a healthy one, whose log may be the last copy of its events.

No rule can decide every such case. Take two runs in which a voter applies `put k A` at log index 5 in term 2, and then stops.

1. A forced recovery by the first release loses that put. Term 3 writes `put k B` at log index 5, and `put k C` at 6.
2. Nothing is lost. An ordinary election begins term 3, which writes `put k C` at log index 6.

Once the other voters lack those entries and the request IDs have expired, their keys, versions, indexes and terms are the same in both runs. So is the disk of the stopped voter.
It must drop its log in the first run. It must keep it in the second, where the others may have lost their logs in snapshots of the first release.
That leaves a longer absence, a write without an ID, and a leaf, which holds no request IDs.

**Tests.** `TestTermBoundariesContradictTheLostHistory` in `consensus`, at both versions.
`TestSnapshotRevealsALostWriteByItsRequestID` and `TestSnapshotMayLackTheRequestIDsThatExpire` in `internal/state/kv`.
