# An overloaded ordered stream drained the leader's queue after each refusal
Area: writes

**Found by** the project's own tests. `TestOverloadIsRefusedAndTheCapacityServed/ordered` served 80 to 86% of the capacity against a bound of 80%, and so failed now and then.

**Cause.** The successors of a refused write were admitted, and the evaluator refused them only behind the whole queue. The client could not send them again before that.

**Fix.** Admission refuses them at once, which raised the share to 92 to 93%. See [write-queue](write-queue.md#two-later-corrections).

**Test.** `TestOverloadIsRefusedAndTheCapacityServed`. It failed only rarely without the fix, so it does not reliably detect a return of the bug.
