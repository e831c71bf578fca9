# An outdated seed told a new client that it was not a member
Area: transport

**Found by** an independent model tester. The client's only seed had missed its addition and had no quorum. The client got `ErrPermissionDenied`.

**Cause.** The handshake refused from the applied list. A client recognizes an outdated refusal only once it has seen a list with its key.

**Fix.** A voter with no leader, or another node that is over 3 s stale, answers such a client with `unreachable` and says that its list may be outdated.

**Cost.** During an outage, a client with a wrong key gets `ErrUnavailable` after its whole retry timeout. A node of the first release still denies from its own list.

**Test.** `TestOutdatedSeedWithoutQuorumDoesNotDenyANewClient` in the simulation.
