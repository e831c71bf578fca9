# After a forced recovery at cluster version 1, a node with the lost writes rejoined

**Found by** an independent model tester. Once the new log was compacted, the returning voter answered a linearizable read with the lost value.

**Cause.** The [term boundaries](bug-lost-history-undetected.md) travelled only in a start entry, which needs cluster version 2. A snapshot omits the values
that are older than the receiver's log index, so the voter kept its own.

**Fix.** At version 1 the leader logs the boundaries as an ordinary batch of system keys, before its boot entries. Nodes of the first release store, copy and ignore them,
which was run with released voters, a follower, a leaf and a relay.

**Cost.** One more entry for each recovery election at version 1.

**Not fixed.** A recovery that the first release leads logs no boundary and skips no term, and an upstream of that release checks none (`lost_history_of_first_release`).

**Test.** `TestTermBoundariesContradictTheLostHistory` in `consensus`, at both versions.
