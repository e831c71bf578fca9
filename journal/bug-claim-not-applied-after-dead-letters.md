# A claim reported "not applied" after it had moved dead letters
Area: locks

**Found by** an independent model tester. `jobs/7` became `dead/7` during a call whose error said that it had changed nothing.

**Cause.** The move is a write of its own, and the error described only the last claim.

**Fix.** The error of such a call names the move, and does not match `ErrNotApplied`. An HTTP error has `may_have_applied`. An empty queue is still `ErrKeyNotFound`, exit code 3 and status 204.

Any other failure of such a call is an unknown outcome. The first fix gave it no outcome, which the history checker reported.

**Cost.** That empty queue is the one error of a write that matches neither outcome. `ErrUnknownOutcome` would have changed the exit code of an empty queue.

**Test.** `TestClaimThatHasMovedADeadLetterIsNotReportedAsNotApplied`.
