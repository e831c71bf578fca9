# `undo` takes an ordinary transaction for a claim
Area: backup

**Found by** an independent model tester. A transaction deleted `offer/7`, and put its value under `active/7` with a lease. After a wrong put of `offer/7` and the end of that lease,
`undo` gave `offer/7` the old value instead of deleting it.

**Cause.** A claim has exactly those two events. Only a system key marks it, and no watch shows system keys.

**Not fixed** (`undo_of_moved_key`). The events could carry a mark, which needs a new protocol field and does not cover the existing log.
A build that reported every such key as `claim-unknown` was tried and dropped. It also refused the undo of a put that has superseded a real job,
which the manual promises, so `TestUndoOfAPutRestoresTheJobThatItSuperseded` and two other tests failed.

**Fixed later** by [the purposes of changes](undo-purposes.md). The test is `TestUndoTakesNoOtherTransactionForAClaim`.
