# A short contact after a succession stopped a truck's outbox
Area: clients

**Found by** an independent model tester. A leaf with a write that the succession had lost adopted the successor, and its link then failed. It refused every queued write until its next contact.

**Cause.** The leaf sets a diverged replica aside, and with it the only copy of its member list. It then knew neither its callers nor its own name.

**Fix.** At an adoption a leaf saves its member list beside the replica. While the replica is empty, the transport and the outbox use that list, as version 1, so the successor's voters and every later list override it.
It serves no read, and the leader checks each queued write against the current grants. The file is deleted at the first stop or start with a list of the successor.

**Cost.** One synced file at an adoption. On a full disk the leaf behaves as before.

**Test.** `TestDivergedLeafQueuesWritesBeforeItHasANewReplica`.
