# A restore soon after two successions issued lower fencing tokens
Area: locks

**Found by** an independent model tester.

**How it showed.** `recover --add-voters` followed `recover`. A restore a few seconds later gave a token that was 9.5 million below an old one.

**Cause.** A restore starts at the Unix time in microseconds, and relies on no history being ahead of the clock. A succession skips at least 2^24 indexes, which is 16.8 s.

**Fix.** The command waits until the clock has passed the first log index, before it retires anything.
A smaller skip would avoid the wait, but a working cluster still writes after the survey, and a skip that turns out too small fails the founding after the retirement.

**Cost.** A succession within 17 s of the previous one waits for the rest of that time.

**Test.** `TestExecutionWaitsUntilTheClockPassesTheFirstLogIndex`.
