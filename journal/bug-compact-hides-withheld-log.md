# After an etcd Compact, an upgrade took the log of old voters for lost
Area: storage

**Found by** an independent model tester. `backup` exited 0 with 0 of 20 events. In another run, the removal of their only holder was accepted.

**Cause.** The [earlier fix](bug-log-withheld-in-upgrade.md) asked with a watch, which a voter of protocol version 1 refuses below a Compact although it has the log.

**Fix.** A feed join with a resume index must confirm that refusal. Its answer depends only on the log.

**Limits.** A follower does not ask its upstream that way, because the join would end its subscription. A leader of version 1 has no removal guard.

**Test.** `TestGapThatOnlyReleasedVotersHoldIsNotTakenForLost`, whose old voters now refuse every watch.
