# A full uplink or a returning site stalled all writes
Area: consensus

**Found by** an independent model tester. With the leader's uplink 10% short, 37% of the writes failed. A returning site delayed the others by 2.7 s.

**Cause.** The leader took its own queue for a bad path and resent over the same uplink, and it did not pace a voter's backlog.

**Fix.** A congested site gets one copy, and a backlog is paced or comes from another voter. See [full-uplink](full-uplink.md).

**Cost.** A forwarder adds a hop, and a leader under load pings each voter 50 times a second.

**Tests.** `TestFullUplinkKeepsTheWriteTail`, `TestReturningSiteDoesNotDelayTheOthers` and the scenario `rate-limits`.
