# One outdated node's denial was taken as final
Area: feed

**Found by** independent model testers, in six scripts on real processes.

**Symptom.** A lagging, cut-off or empty node answered "permission denied" or "not a member" to a valid client. Linearizable reads
failed, and running watches and locks ended for good.

**Cause.** The service checked grants against its applied member list before it confirmed that it was current. The client also
turned an outage into `ErrPermissionDenied` if any one node refused its handshake.

**Fix.** After a denial, the service confirms with a quorum that it is current and checks again, for reads, writes and watches. It serves
nothing meanwhile, and is unavailable if it cannot confirm. The client counts a refused handshake only if it reports a removal, or if most
voters refuse. It ignores a refusal from a list that is older than one with its key. The majority rule also covers a wrong cluster ID or version.

**Cost.** A denial takes one confirmation. An offline node refuses a forbidden local read with `ErrUnavailable`, after 2 s. A node of the
first release still denies from its own list. A new client with outdated seeds was [a further case](bug-outdated-seed-denies-client.md).

**Tests.** `TestLaggingNodeDoesNotDenyANewGrant` and `TestOutdatedVoterDoesNotEndWatchesAndLocks` in the simulation.
