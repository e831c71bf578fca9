# A brief fault of the only holder made a watch report a compaction
Area: transport

**Found by** an independent model tester, from the code. On real processes, the voter with the longest retention was paused for 3 s.
`log read --from-index 2` said after 1.1 s that the index was compacted.

**Cause.** [The search among the voters](bug-false-compaction.md) omitted each one that it did not reach within 1 s. It also took any interrupted stream for a refusal,
even if that voter had confirmed the watch. Before the first member list had arrived, it asked only the seeds.

**Fix.** The search waits for the member list, and asks the voters in turn until each has refused or has failed for 5 s. A confirmation restarts that timeout.
If a voter stays silent, the error is `ErrCompacted` only while the client still reaches the leader or a majority that has refused. Otherwise its own link may be down,
and the error is `ErrUnavailable`.

**Cost.** While a voter is down, the report of a real compaction takes 5 s instead of 1 s. Searches that follow at once still take 1 s.

**Second fix.** If the only holder was away for longer, the range was still reported as compacted. Requiring a refusal from every voter was rejected: with one voter down,
no watch would ever get `ErrCompacted`, on which the first release tells programs to list their keys again. The client now asks the running voter with the longest log
whether [its record](bug-removal-of-longest-retention.md#a-stopped-voter-was-not-compared) of a silent voter shows a longer one. A watch of appended events then fails with `ErrUnavailable`
(`TestLongerLogOfASilentVoterIsNoCompaction`). It does so until that voter returns or is removed, even if its start is before that voter's log too.

**Third fix.** Another tester found that a voter of the first release, which has no records, hid the silent holder. The client now asks each voter that has refused,
and applies the rule of backups (`TestVoterWithoutRecordsDoesNotHideASilentHolder`).

**Fourth fix.** Those queries shared one timeout of 5 s, so a tester's `log read` failed with seven voters, one of them down, at a round trip of 900 ms or at 64 kbit/s.
Each query now has 20 s (`TestSlowStatusesOfSeveralVotersDoNotHideACompaction`). With 5 s each, 2 of 7 reads at 64 kbit/s still failed.
Such a read takes about 30 s, where it took 15 s before the third fix.

**Open.** A voter of the first release reports no limit, so it cannot refute a record of the silent voter even if its own log is the longest.
The read then fails, and the removal is refused (`longest_log_of_first_release`). Undoing the third fix would bring back a false report of a compaction, which is worse.

**Limit.** A watch of keys alone still gets `ErrCompacted`, because a new list of the keys replaces what it missed. So does any watch if the silent voter's retention is equal.

**Tests.** `TestWatchReachesTheOnlyHolderOnABadLink`, `TestInterruptedHolderIsAskedAgain`, `TestCompactionSearchWaitsForTheMemberList` and `TestOutageOfTheClientIsNoCompaction`
in `rpc`. `TestFailedVoterOnlyDelaysACompaction` bounds the cost.
