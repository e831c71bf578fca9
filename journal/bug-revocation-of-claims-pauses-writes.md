# The revocation of 10,000 claims pauses all writes
Area: locks

This bug is open.

**Found by** an independent model tester. Other writes waited 250 ms, against 15 ms for a lease with 10,000 ordinary keys.

**Cause.** A claim's return makes six changes and reads two values. A profile of the evaluator on a busy machine had 75 ms of CPU for it, and no part above a quarter: the decoding of blocks, the overlay's table and the key index. Every replica then applies 60,000 changes.

| Option | Why not |
|---|---|
| Cache the claims' records on the leader | It saves a quarter of the evaluation, and nothing on a new leader. |
| Return the jobs in steps | A guard of a revoked claim would still hold after the revocation had been confirmed. |
| Count a claim as several keys of its lease | A worker with 10,000 claims on one lease, which the manual allows, would be refused. |
