# The removal of a member crashed the leader
Area: writes

**Found by** an independent model tester, in a checked run of client calls under faults. On real processes with no fault, the leader panicked at the third or sixth
`member remove` of a voter whose etcd callers were renewing leases. With the renewals through another voter, 20 removals passed.

**Cause.** The leader reauthorizes a renewal twice: to see whether it can skip the log, and to evaluate it. The first call stored the result of `NewAccess` before it checked the error.
For a removed sender that was an empty `Access`, whose nil member list the second call read. A refusal by `Authorize` was likewise forgotten at the second call.

**Fix.** `reauthorize` replaces the `Access` only after both checks have passed.

**Cost.** None.

**Test.** `TestRenewalOfARemovedMemberIsRefusedByBothChecks` panics without the fix. The tester's script gave no panic in 30 removals with it.
