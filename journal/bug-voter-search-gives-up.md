# A brief fault of the only holder made a watch report a compaction

**Found by** an independent model tester, from the code. On real processes, the voter with the longest retention was paused for 3 s.
`log read --from-index 2` said after 1.1 s that the index was compacted.

**Cause.** [The search among the voters](bug-false-compaction.md) omitted each one that it did not reach within 1 s. It also took any interrupted stream for a refusal,
even if that voter had confirmed the watch. Before the first member list had arrived, it asked only the seeds.

**Fix.** The search waits for the member list, and asks the voters in turn until each has refused or has failed for 5 s. A confirmation restarts that timeout.
If a voter stays silent, the error is `ErrCompacted` only while the client still reaches the leader or a majority that has refused. Otherwise its own link may be down,
and the error is `ErrUnavailable`.

**Cost.** While a voter is down, the report of a real compaction takes 5 s instead of 1 s. Searches that follow at once still take 1 s.

**Left.** If the only holder is away for longer, the range is reported as compacted (`longer_log_on_stopped_voter`). Each voter compacts by itself, so the others
cannot rule out that a silent one has more. Requiring a refusal from every voter was rejected: with one voter down, no watch would ever get `ErrCompacted`,
on which the first release tells programs to list their keys again. A complete fix needs each voter to publish the start of its log while it runs. That was not tried.

**Tests.** `TestWatchReachesTheOnlyHolderOnABadLink`, `TestInterruptedHolderIsAskedAgain`, `TestCompactionSearchWaitsForTheMemberList` and `TestOutageOfTheClientIsNoCompaction`
in `rpc`. `TestFailedVoterOnlyDelaysACompaction` bounds the cost.
