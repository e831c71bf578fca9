# One member or local user could take every descriptor
Area: operation

**Found by** three independent model testers. The leader stayed the leader, and nobody could reach it. One client also opened 50,000 watches.

**Cause.** Connections and watches had no limit for a member or a listener.

**Fix.** Each has a share, storage keeps a reserve, and a leader that cannot accept connections hands over. See
[read-memory](read-memory.md#heartbeats-and-descriptors).

**Cost.** By default one member gets 32,000 watches on a voter and 800 on a leaf.

**Tests.** `TestLeakedConnectionsLeaveRoomForOthers`, `TestStreamsHaveAShareForEachMember`, `TestSocketLimitsLeaveDescriptorsForStorage` and
`TestOnlyLastingAcceptFailureCausesHandover`.
