# `wait` named a dead voter as ready
Area: operation

**Found by** an independent model tester. One voter was killed while `wait` waited for another. The command succeeded, so an
upgrade would have stopped a second voter.

**Cause.** It checked each node once, in order.

**Fix.** At the end it checks the voters again, until one pass takes at most a second. That limit doubles with each pass, so that
a slow link also meets it. Other nodes are checked once, because leaves need not be online together.

**Cost.** It sends at least one more status request to each voter.

**Test.** `TestWaitNoticesAVoterThatFailsAfterItsCheck` and `TestRecheckOfVotersEndsOnASlowLink`.
