# `random-faults` could not compare the final state hash
Area: testing

**Found by** that scenario, with seed 701, in 1 of 432 runs. A voter answered that the log index had left its history window.

**Cause.** By reading, the scenario's retention of 2 MiB can release the whole window, and the check repeated at the same index.

**Fix.** The check repeats at a new index. See [promise-check](promise-check.md).

**Cost.** None.

**Test.** The scenario `random-faults` runs the check. No test forces that timing.
