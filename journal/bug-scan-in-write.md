# A range in a write transaction stopped all writes
Area: writes

**Found by** two independent model testers. One request blocked writes for 16 s, and another member lost its lock.

**Cause.** A list scanned its whole range only to count it, compares had no bound, and one goroutine evaluates every write.

**Fix.** Counts come from the key index, and a write has a budget. See [write-path-budget](write-path-budget.md).

**Cost.** A transaction that writes may visit at most 100,000 keys.

**Tests.** `TestExpensiveRequestsDoBoundedWork`, `TestClaimOfAJobDoesNotScanTheQueue` and `TestRangeComparesShareOneBudget`.
