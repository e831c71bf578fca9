# One member used up the cluster's request IDs, sessions and leases
Area: writes

**Found by** three independent model testers. A member with one prefix reached the limit of 2 million IDs in 23 s. With the sessions gone too, the
admin could not remove it. 24 named writes/s did the first in a day.

**Cause.** Each limit was one counter for the cluster.

**Fix.** Each member has a share, and a removal frees it. Ordered IDs evict their oldest. See [request-ids-and-quotas](request-ids-and-quotas.md).

**Cost.** New system keys from cluster version 2, two reserved prefixes, and one more lookup for each ID.

**Tests.** `TestMemberAtItsShareIsRefusedAloneAndItsRemovalFreesIt` and `TestBusyMemberEvictsOnlyItsOwnTimedIDs`.
