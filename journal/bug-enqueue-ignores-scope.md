# `/v1/enqueue` ignored the scope of a request ID
Area: clients

**Found by** an independent model tester. An append that had applied through `/v1/append` applied again through `/v1/enqueue`, if its ID was a UUIDv7 with the leaf's suffix, or had no suffix.

**Cause.** The leaf signs such a write with its own key, so the leader resolved the ID as that of a caller with a key. It did not cut the suffix from a UUIDv7, and nothing required the suffix.

**Fix.** The leader resolves a name that a leaf has signed with its own suffix like that of the leaf's etcd callers. The leaf refuses a missing or foreign suffix before it queues the write.
Writes that are already queued with no suffix still apply, and still find the outcomes that they have left.

**Cost.** A caller of `/v1/enqueue` that sends IDs with no suffix now gets 400, as it does from `/v1/append`.

**The first version applied a write twice during an upgrade,** as a second model tester showed: a leader of version 3 does not look for the timed outcome. Below cluster version 4 the leader only replays that one, and stores a new outcome under the whole name.

**Tests.** `TestLeaderOfVersion3FindsTheOutcomeOfAnEnqueuedUUID`, `TestEachFormOfRequestIDAppliesOnceThroughEachPairOfInterfaces` and `TestGatewayRefusesARequestIDThatItCannotUse`.
