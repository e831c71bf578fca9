# A request ID conflict matched neither outcome
Area: writes

**Found by** an independent model tester, with a checker of recorded calls. The first release promises that the error of a write matches exactly one of
`ErrNotApplied` and `ErrUnknownOutcome`. A program that tests only the second still took a conflict for a write that is safe to repeat under a new ID.

**Cause.** The [fix for conflicts](bug-request-id-conflict.md) made `ErrRequestIDConflict` a third outcome.

**Fix.** Such an error also matches `ErrUnknownOutcome`, as that of an expired ID does. Its message and exit code are unchanged. The fault tests still
record a conflicting call as not applied.

**Cost.** A program that repeats an unknown write without limit, under the same ID but with a changed payload, now repeats until its context ends.

**Test.** `TestRequestIDConflictIsItsOwnOutcome`. It had required the opposite of the promise.
