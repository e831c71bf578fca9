# A voter that caught up understated its staleness
Area: operation

**Found by** the history checker, in one of six runs. A voter that was catching up through the feed reported a staleness of 0.69 s, and lacked a write from 0.88 s before. An independent model tester traced it by reading.

**Cause.** The status read a follower's staleness before its log index, and a voter's after it. A catch-up between the two readings paired an old index with a new staleness. The first guess, that the upstream had vouched for too late a time, was not confirmed.

**Fix.** The status reads a voter's staleness before its index too. It costs nothing.

**Test.** There is no deterministic one, because nothing can be injected between the two readings. The history checker's `staleness-understated` shows the fault, rarely.
