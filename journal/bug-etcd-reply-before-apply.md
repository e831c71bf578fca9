# The etcd API replied before its own node had the write
Area: clients

**Found by** independent model testers, on real processes with no fault.

**How it showed.** On a follower or leaf, clientv3's STM lost 43 of 50 acknowledged increments, and a watch with no revision delivered
an earlier put. On a voter, a serializable read missed about 30% of the `Lock` and `Campaign` calls before it, and 18% of the `Compact` calls.

**Cause.** etcd applies a write before it replies, and its libraries rely on that. Only voters waited here, only for calls that went
through `execute`, and only for a log index, which `Compact` does not raise. A voter also forgot its promise once it was in a minority,
and a watch waited for the promised index for only 1 s.

**Fix.** A follower or leaf waits for its feed, and fails the write as an unknown outcome if the feed [stands still](bug-etcd-write-during-snapshot.md). A lock is
granted only once it is visible, and is withdrawn otherwise. `Compact` ends with a linearizable read. A voter keeps its promised index
in a minority, and a watch with no revision starts after that index.

**Rejected.** Followers and leaves could reply at once and hold later reads, as a lagging voter does. A truck that lost its link just
after a write could then read nothing until it returned.

**Cost.** An etcd write through a follower or leaf takes up to 10 ms and one linearizable read longer, and as long as the node's lag
if it is behind. A voter that is cut off with an answered write unapplied refuses serializable reads.

**Tests.** `TestFollowerAndLeafReflectTheirEtcdWrites`, `TestFollowerThatCannotApplyAnEtcdWriteFailsItAndStaysReadable` and
`TestSlowVoterReflectsItsEtcdWrites` in the simulation.
