# An error of `DeleteInSteps` lacked an outcome

**Found by** an independent model tester, by reading.

**Cause.** A failure of the first listing was returned as a read's error, which has no outcome.

**Fix.** That error matches `ErrNotApplied`.

**Rejected.** Keeping the cause of a later step's failure. Callers [take a refusal to mean that nothing applied](bug-unknown-outcome-taken-for-refusal.md).

**Test.** `TestDeleteInStepsReportsOneOutcome`.
