# An error of `DeleteInSteps` lacked an outcome
Area: writes

**Found by** an independent model tester, by reading.

**Cause.** A failure of the first listing was returned as a read's error, which has no outcome.

A later failure matched no cause, not even `context.Canceled`.

**Fix.** The first error matches `ErrNotApplied`. A later one keeps the end of its context, `ErrClosed` and `ErrUnavailable` as causes.

**Rejected.** Keeping a refusal as the cause of a later step's failure. Callers [take a refusal to mean that nothing applied](bug-unknown-outcome-taken-for-refusal.md).

**Tests.** `TestDeleteInStepsReportsOneOutcome` and `TestPartialDeleteKeepsACauseThatIsNotARefusal`.
