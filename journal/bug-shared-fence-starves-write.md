# Another process of the same key starves a write
Area: writes

**Found by** an independent model tester. A client with the shared fence put one key over a round trip of 300 ms, while another process with the same key
had an unknown outcome every 130 ms. The put retried until its context ended after 20 s, and then correctly reported that it had not applied.

**Cause.** Each unknown outcome raises the [fence](bug-late-write.md) that the two processes share. A retry carries the epoch of its last refusal, which is outdated when it arrives.
Since [such a refusal restarts the retry timeout](bug-fenced-write-gives-up.md), a write with no deadline has no bound. Before that change it failed after 5 s.

**Rejected.** Counting the refusals toward the timeout again would only turn the wait into a failure, and bring back the earlier bug.
A retry that skips ahead by several epochs would overtake the other process instead, and two such processes could starve each other.

**Fix.** Each process has [its own fence](write-fence.md).
