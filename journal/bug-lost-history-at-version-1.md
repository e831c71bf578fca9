# After a forced recovery at cluster version 1, a node with the lost writes rejoined
Area: consensus

**Found by** an independent model tester. Once the new log was compacted, the returning voter answered a linearizable read with the lost value.

**Cause.** The [term boundaries](bug-lost-history-undetected.md) travelled only in a start entry, which needs cluster version 2. A snapshot omits the values
that are older than the receiver's log index, so the voter kept its own.

**Fix.** At version 1 the leader logs the boundaries as an ordinary batch of system keys, before its boot entries. Nodes of the first release store, copy and ignore them,
which was run with released voters, a follower, a leaf and a relay.

A recovery that the first release leads logs no boundary and can repeat terms. [A hash of the omitted values](bug-snapshot-keeps-lost-values.md) covers that.

That hash misses a lost value that was overwritten. So the receiver of a snapshot also looks for each unexpired request ID of its own, because no leader drops a string early,
and version 1 stores every ID as one. A missing ID counts as a mismatch of values. That covers a voter or follower that returns within 24 hours of a lost write with an ID, such as any write of the CLI.

**Cost.** One more entry for each recovery election at version 1. The receiver of a snapshot scans its expiry keys once.

**The remaining case is an assumption.** After a recovery by the first release, that node does not always exit, and its older log then keeps the lost changes.
Dropping that log was rejected: the node cannot be told from a healthy one, whose log may be the last copy of its events.

No rule can decide every such case. Take two runs in which a voter applies `put k A` at log index 5 in term 2, and then stops.

1. A forced recovery by the first release loses that put. Term 3 writes `put k B` at log index 5, and `put k C` at 6.
2. Nothing is lost. An ordinary election begins term 3, which writes `put k C` at log index 6.

Once the other voters lack those entries and the request IDs have expired, their keys, versions, indexes and terms are the same in both runs. So is the disk of the stopped voter.
It must drop its log in the first run. It must keep it in the second, where the others may have lost their logs in snapshots of the first release.
That leaves a longer absence, a write without an ID, and a leaf, which holds no request IDs.

The states are equal, so every rule acts alike in both runs. A read of log index 5 has three possible answers, and each is wrong in one run:

| Rule | Run 1 | Run 2 |
|---|---|---|
| Serve the entry | Returns a lost write | Right |
| Delete the entry | Right | Loses the last copy of an acknowledged write |
| Keep the entry, and refuse to serve it | Right | A retained write is unreadable, and missing from every backup |

Nothing that a later release logs can help, because the first release made both states, and recorded its forced recovery nowhere.
Only the operator knows which run happened. The third rule could ask the operator, but it would ask in every cluster with such a gap, and until the answer a healthy cluster would lack its events.
Run 1 needs two departures from the first release's own manual: a forced recovery with an old disk, and the return of an absent node with its data directory.
So the first rule stays. `docs/guarantees.md` states the assumption, and the upgrade steps say which nodes to erase.

**Both runs on real processes.** The first release ran each, and this release then took over. The other voters had the same value, indexes and version of `k`, and the same log index and Raft index.
Their terms were 4 and 3, which one failed election also causes. The returning voter read `C` in both runs and passed `verify`, and its own log had the same `put k A` in both.

**The remedy works late too.** On real processes, a voter that had rejoined showed the lost write in `log read`. After its data directory was moved aside and it was started again, it did not.

**Tests.** `TestTermBoundariesContradictTheLostHistory` in `consensus`, at both versions.
`TestSnapshotRevealsALostWriteByItsRequestID` and `TestSnapshotMayLackTheRequestIDsThatExpire` in `internal/state/kv`.
