# A snapshot kept values that a recovery had lost
Area: feed

**Found by** independent model testers. A leaf returned after the log was compacted, and answered a linearizable read with a lost value.
That happened after a forced recovery by the first release, and after the loss by [two old disks](bug-two-old-disks.md).

**Cause.** A snapshot omits each value whose log index the receiver has reached. Both recoveries reuse log indexes and can reuse terms,
so no position shows that the receiver's value is the sender's.

**Fix.** Each chunk carries a hash of the values that it omits. A receiver whose own values differ, or that lacks one, exits with status 7 before it installs anything.
It used to retry forever if it lacked one. If either end has protocol version 1 and so knows no hash, the other end makes the snapshot carry every value.

**Failed attempts.** The leader used to log the position of the upgrade, and a node at cluster version 1 asked for every value.
A long lost history passed that position, and a leaf does not know its cluster version. The hash replaces both rules.
Skipping terms in every recovery election was rejected, because it changes each recovery from a power loss and does not cover the first release.

**Cost.** The sender reads the values that it omits. In one run for each build, with 1.5 GB of omitted 1 KB values, it read 12.3 GB, and its CPU time rose from 1.5 s to between 12 and 15 s.
A follower's catch-up went from 8.0 to 9.3 s with a warm page cache and from 4.7 to 12.1 s with a cold one, and a voter's from 9.3 to 12.5 s. A snapshot from an upstream of the first release has every value.
The hash does not say which end is wrong. A receiver therefore exits only after [current upstreams confirm the conflict](bug-snapshot-of-lost-history.md).

**Not fixed.** If the node's keys have no live value from the lost log indexes, or the upstream is of the first release, the node gets the right values.
It does not exit, unless a [request ID](bug-lost-history-at-version-1.md) reveals the loss.
Its older log then keeps the lost changes. In the first case the cluster holds nothing that tells it from a healthy node.

**Tests.** `TestSnapshotRevealsALostHistoryWithRepeatedTerms`, `TestLeafAsksAnOlderUpstreamForEveryValue` and
`TestSnapshotReplacesTheValuesOfAnUndetectedLostHistory` in `feed`.
