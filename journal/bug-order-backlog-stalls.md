# An order with a very long backlog stalls
Area: writes

**Found by** an independent model tester, with no fault. 450,000 pending writes of one `Order` took 18 to 50 s, and some failed after `retry_timeout`. Without an order they took 3.3 s.

**Likely cause.** Each refusal by an overloaded leader recalls the order's whole backlog, which the client then sorts and dispatches again under its mutex.
An order also sends beyond the 262,144 outcomes that the leader keeps for a session.

**Failed attempt.** The client limited the ordered writes in flight. On an overloaded machine, 450,000 writes took 21 to 53 s with a limit of 131,072,
13 to 34 s with 16,384, and 33 to 39 s with none. So the limit was not kept.

**Fix.** The order holds its backlog itself, outside the client's queues, and releases a write when an earlier one finishes. The failed attempt had limited
only the writes in flight, so each refusal still sorted all the others. On three real voters and a busy machine, 400,000 ordered puts took 2.8 s, and as many with no order 6.2 s.
Before, they had not finished after 26 s. A prototype with a limit of 8,192 took 3.8 s; 16,384 also covers 30,000 writes/s at a round trip of 0.5 s.

A released write inherits the start of its predecessor's outage. Otherwise a backlog would fail in waves of 5 s.

**Tests.** `TestOrderSendsItsBacklogInPartsAndInOrder` and `TestWholeBacklogOfAnOrderFailsAfterOneRetryTimeout`.
