# `Unlock` and `Revoke` freed a lock before they closed `Done`
Area: locks

**Found by** an independent model tester. The holder's downlink stalled as it released. The next holder was granted, while the first handle and its context stayed valid for 6.5 s.

**Cause.** [An earlier fix](bug-release-with-ended-context.md) ended the context only after the cluster's answer, so that its cause would be true. The first release did not have this bug.

**Fix.** The context that callers see ends before the request is sent, with `ErrUnlocked` or `ErrLeaseRevoked`. A second context has the final reason, which `Err` prefers.

**Cost.** After a failed release, `Err` differs from the context's cause. A release that gets the handle's own context waits for at most 2 s.

**Test.** `TestHandleEndsBeforeItsReleaseIsSent` in the simulation.
