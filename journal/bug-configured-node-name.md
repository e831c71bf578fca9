# A removed or newly added `node` broke a client's reads
Area: operation

**Found by** independent model testers.

**Symptom.** After the removal of the follower that `node` named, reads failed and watches ended. A seed that had missed the addition of
a truck hid that truck's leaf from its own client.

**Cause.** A name that the member list lacked was always a typing error. The entry under `[nodes]` was dropped as soon as any seed supplied any list.

**Fix.** The client remembers that the name has resolved, also in its peer cache for later runs, and the voters then take over. It keeps the `[nodes]` entry until the leader's list
lacks it, or it sees the removal. The transport keeps that key dialable for as long.

**Cost.** A new client that reaches no leader can read a removed leaf of its `[nodes]`, as it already could when it reached no seed.

**Tests.** `TestVotersTakeOverFromARemovedNode` and `TestOutdatedSeedDoesNotHideTheConfiguredLeaf` in the simulation.
