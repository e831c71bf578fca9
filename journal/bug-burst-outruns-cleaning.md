# A burst that outruns cleaning gets the error of a full disk
Area: storage

**Found by** an independent model tester, and left by [the fix for the hold after a restart](bug-restart-holds-whole-log.md). Three log volumes had twice the retention, and took 33 MB/s during a rolling restart.
On a busy machine, up to 1,800 puts failed with `is nearly full`, which tells the operator to add space and which no client retries.

**Cause.** A trace showed no hold. A pass of cleaning frees nothing until its checkpoint is written, which took 1.5 to 3 s for a million keys, and longer without CPU. A restart discards the pass in progress.
The leader slows writes only for its own disk, and on a volume of 400 MB only for the last 7 MB before the refusal. It then took every voter without headroom for a full one, although half of that log had expired.

**Fix.** A voter without headroom reports whether its cleaning is about to delete expired log, by the condition that already delays its appends. If a majority has room or is about to, the refusal is `overloaded`,
so clients repeat the write and it succeeds after the pass. The refusal becomes final once no expired segment is left, or if cleaning fails or the state's disk blocks it.

**Rejected.** A rate that falls with the headroom would also delay renewals and deletes, which share the leader's queue.

**Cost.** The report has one more byte from protocol version 4 on. A pass that outlasts a client's retry timeout still fails its write, as overloaded.

**Test.** `TestBurstThatOutrunsCleaningGetsOnlyATemporaryRefusal`.
