# After a forced recovery at cluster version 1, a node with the lost writes rejoined

**Found by** an independent model tester. Once the new log was compacted, the returning voter answered a linearizable read with the lost value.

**Cause.** The [term boundaries](bug-lost-history-undetected.md) travelled only in a start entry, which needs cluster version 2. A snapshot omits the values
that are older than the receiver's log index, so the voter kept its own.

**Fix.** At version 1 the leader logs the boundaries as an ordinary batch of system keys, before its boot entries. Nodes of the first release store, copy and ignore them,
which was run with released voters, a follower, a leaf and a relay.

A recovery that the first release leads logs no boundary and skips no term. So the leader records the position at which the cluster version rises (`Y`).
A snapshot omits no value for a node whose position is compacted and before that one. A first version exempted a node with the upstream's term.
A second tester showed that the first release repeats terms, so that node kept its lost values.
A lost history can also be longer than the real one at that position, so a voter or follower whose own store is at version 1 asks for every value.

**Cost.** One more entry for each recovery election at version 1. A snapshot for a voter or follower at cluster version 1 has all values, as has one for a leaf that returns from that version after retention.

**Not fixed.** After a recovery by the first release, that node does not exit, and its older log keeps the lost changes (`lost_history_of_first_release`).
Dropping that log was rejected: the node cannot be told from a healthy one, whose log may be the last copy of its events. A leaf does not know its cluster version, so it keeps
lost values if its upstream is of the first release, or if its lost history has more entries and terms than the real one at the upgrade.

**Tests.** `TestTermBoundariesContradictTheLostHistory` in `consensus`, at both versions, and `TestSnapshotReplacesTheValuesOfAnUndetectedLostHistory` and
`TestFollowerAtVersion1KeepsNoValueOfALongerLostHistory` in `feed`.
