# Reads of leases saw half of a transaction
Area: locks

**Found by** an independent model review of the data path, with a failing test. A linearizable `GetLease` listed a moved job under both of its keys or
neither.

**Cause.** It scanned system keys, which have no history, page by page.

**Fix.** The read replays the log entries that were applied during its scan. See [leases](leases.md#a-read-sees-one-state).

**Cost.** The read does that replay. Writes pay nothing.

**Tests.** `TestReadSystemReturnsOneStateWhileBatchesApply`, and the check `lease-read` of the scenario `leases-and-locks`.
