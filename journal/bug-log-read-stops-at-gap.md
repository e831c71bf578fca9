# `log read` stopped at a gap, and omitted the newer events
Area: clients

**Found by** an independent model tester. A leaf was away for longer than the voters' retention. `log read` on it printed the event from before the absence,
and exited with 1 without the later one that the leaf held.

**Cause.** A missing range after the first printed index ended the command.

**Fix.** With no start, the command prints the rest, and then fails with the gap's error. An exit code of 0 would hide a hole in the log from a script.

**Cost.** None.

**Test.** `TestLogReadPrintsTheEventsAfterAGapAndFails`.
