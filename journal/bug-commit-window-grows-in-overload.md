# The commit window grew on a full link, and leases expired
Area: writes

**Found by** a developer who repeated an independent model tester's overload case after [its first fix](write-queue.md): seven voters in three sites,
uplinks of 200 Mbit/s, and 1,200 writes/s of 8 KB for 30 s. In 4 of 11 runs another client lost a lease of 5 s, and no write was acknowledged for up to 9 s.

**Cause.** Commits on a full link sometimes stall briefly. The window took such a step for a higher base latency, and grew fivefold or more.
That lengthened the queue, which caused the next step. Renewals waited in the log behind it.

**Fix.** Once a backlog has lasted for 0.5 s, only a probe raises the base latency. Small writes that are limited by CPU keep the old rule.

**Failed attempt.** With a threshold of 2 s, 1 of 8 runs lost the lease, through steps at the start of the overload.

**Cost.** If the latency really rises during an overload, the throughput is lower until the next probe, at most 3 s later.

**Test.** `TestStallOfAFullLinkDoesNotEnlargeTheWindow`.
