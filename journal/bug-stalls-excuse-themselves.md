# The fault tests excused stalls that the product could cause
Area: testing

**Found by** an independent model review. A regression that stalled the nodes' disk would have passed CI.

**Cause.** The stall probe synced on that disk, and the excused time had no limit.

**Fix.** Only a timer excuses, for at most 500 ms and three misses. See [recovery-checks](recovery-checks.md#host-stalls).

**Cost.** A host with a slow disk fails the scenarios.

**Tests.** `TestDiskStallExcusesNothing` and `TestStallsExcuseALimitedNumberOfMisses`.
