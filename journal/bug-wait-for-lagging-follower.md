# `wait` never returned for a follower with a steady lag
Area: operation

**Found by** an independent model tester. A follower on a slow link lagged by over 5 s under steady writes. `wait` timed out long after it had every earlier write.

**Cause.** The fix for leases ended each check with a linearizable read, whose target moves with the writes.

**Fix.** `wait` takes a voter's Raft index at its start. A node that has applied that index needs no read.

**A lost history.** Another tester found that the index of a history which a forced recovery lost passed too, if the follower was cut off.

| Option | Result |
|---|---|
| Compare terms too | Both histories had term 3. |
| Require a staleness below the time since the start of `wait` | It fixed the case, but `wait` again timed out for the lagging follower: the node discarded each read index that it could not apply within 3 s. |
| A new request that returns the node's read index | It needs a new protocol version, and a fallback for the nodes of a rolling upgrade. |
| The staleness limit, and the node remembers one unapplied read index | Chosen |

A cut-off node gets no read index, and a lagging one has a fixed target. Nothing changes on the wire, and any read with a staleness limit gains from it.
A node of protocol version 2 gives the right answer too, but does not pass while it lags by over 3 s. Leaves now get the same check.

**Tests.** `TestWaitDoesNotTrustTheIndexesOfACutOffNode` and `TestFollowerWithASteadyLagConfirmsAFixedTime`. On real processes, `wait` now exits with 1 for the follower with the lost history.
