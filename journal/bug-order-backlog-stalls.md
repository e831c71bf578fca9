# An order with a very long backlog stalls

**Open.** The case is `long_ordered_backlog`.

**Found by** an independent model tester, with no fault. 450,000 pending writes of one `Order` took 18 to 50 s, and some failed after `retry_timeout`. Without an order they took 3.3 s.

**Likely cause.** Each refusal by an overloaded leader recalls the order's whole backlog, which the client then sorts and dispatches again under its mutex.
An order also sends beyond the 262,144 outcomes that the leader keeps for a session.

**Failed attempt.** The client limited the ordered writes in flight. On an overloaded machine, 450,000 writes took 21 to 53 s with a limit of 131,072,
13 to 34 s with 16,384, and 33 to 39 s with none. So the limit was not kept.

**Left to try.** The order could hold its backlog itself, and release a write only when an earlier one finishes.
