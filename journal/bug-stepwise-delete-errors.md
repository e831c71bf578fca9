# Errors of `DeleteInSteps` lacked an outcome or a cause

**Found by** an independent tester of the clients, by reading.

**Cause.** A failure of the first listing was returned as a read's error, which has no outcome. A later failure was reduced to its
text, to hide the outcome of that one step.

**Fix.** The error keeps its cause and gets the outcome of the whole call. The CLI repeats a write without its generated request
ID after some causes, and no longer does so for a delete in steps, which has no ID and may have applied in part.

**Test.** `TestDeleteInStepsReportsOneOutcomeAndTheCause`.
