# Ordered writes applied after `Order.Close`
Area: writes

**Found by** an independent model tester, with no fault.

**Cause.** `Close` ended the session without waiting for pending writes. They were refused, and sent again in a new session.

**Fix.** `Close` first waits for the writes that were submitted before it, within its context.

**Test.** `TestNoWriteAppliesAfterItsOrderIsClosed`.
