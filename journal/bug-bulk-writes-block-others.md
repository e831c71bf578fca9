# Imports and revocations delayed every other write
Area: writes

**Found by** an independent model tester. Other clients waited up to 5 s, and lost their locks.

**Cause.** The leader had one FIFO queue, bounded by bytes and not by work.

**Fix.** The queue is fair, renewals go first, and one request changes a bounded number of keys. See [write-queue](write-queue.md) and
[write-path-budget](write-path-budget.md#imports).

**Cost.** A delete has at most 20,000 keys and a lease 10,000. An import runs at 85,000 to 113,000 keys/s instead of 200,000 to 420,000.

**Tests.** `TestWorkIsSharedByMemberAndThenByConnection`, `TestRenewalBehindBacklogKeepsItsLease` and `TestDeleteAboveTheKeyLimitIsRefusedWhole`.
