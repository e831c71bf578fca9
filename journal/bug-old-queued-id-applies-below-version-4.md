# Below cluster version 4, a queued retry applied again after its window
Area: clients

**Found by** an independent model tester, as what was left of [the first fix](bug-outbox-uploads-after-id-window.md). An upgraded leaf queued the retry of a write with a string ID, and uploaded it a day later to a cluster of version 3.

**Cause.** The leader applied the age limit to writes with lineages, and dropped the lineages below cluster version 4. A leader of version 3 has no such limit.

**Fix.** A leader of version 4 notes the lineage before it drops it. Under a leader of version 3 the leaf applies the same rule, and sends a query for another cluster ID in place of the write.
The mark answers that query with the outcome of an earlier upload, or else records an unknown one, so a lost reply cannot turn the rejection into "not applied".

**What is left, and why.** A write that a leaf of version 3 has stored is still evaluated at any age. Once the outcome of a string has expired, the cluster's state is the same for a retry as for a first attempt, and so are the uploaded bytes.
Every rule therefore either applies both or rejects both. Rejecting both was built first, and it rejected the ordinary first attempts of trucks that had not been upgraded.
The same holds for a UUIDv7 of `/v1/enqueue` whose first attempt was evaluated below cluster version 4, which stores it as a string.

**Cost.** That of the first fix, from the leaf's upgrade on.

**Test.** `TestOldStringIDIsRejectedBelowClusterVersion4`.
