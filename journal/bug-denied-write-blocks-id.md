# A leaf's denied write blocked the same write of a voter's caller
Area: writes

**Found by** an independent model tester. A leaf's caller was denied a put on another member's lease. The owner's put with that ID and payload then got `AlreadyExists`.

**Cause.** The refusal of a retry that moves from a leaf matched every stored outcome.

**Fix.** It ignores a stored denial. It also ignores a leaf's revocation of a missing lease, with which the same tester then blocked that of a later lease.
Other stored refusals still count, because a delayed attempt must not apply after its caller was told that it failed. That costs nothing.

**Tests.** `TestLeafCannotBlockTheRevocationOfAFutureLease` and `TestRefusedWriteOfALeafBlocksNoOtherCaller`.
