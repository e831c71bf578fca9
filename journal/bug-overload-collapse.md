# Nothing was acknowledged under overload
Area: writes

**Found by** an independent model tester. At 2.7 times the capacity no write succeeded, until 35 s after the overload. Other clients lost their
leases.

**Cause.** The leader's queue held 24 s of writes, and their callers waited for 3 s.

**Fix.** A commit window and admission bound the wait, and expired writes are dropped. See [write-queue](write-queue.md).

**Cost.** The excess is refused. The leader used 4 to 15% more CPU.

**Tests.** `TestOverloadIsRefusedAndTheCapacityServed` and the scenario `overload`.
