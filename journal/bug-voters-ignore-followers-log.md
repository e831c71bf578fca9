# Voters gave up events that a running follower held
Area: storage

**Found by** three independent model testers, in two forms.

- A follower had the newest log at a succession, while the surviving voter was still in its backfill. The successor lacked the older events that this follower held.
- Every voter had lost one range, and a standby had it. `retention show` advised `retention expire`, which gave up the standby's copy too.

**Cause.** A voter copied only from voters. The one exception, the founding from a follower, copied only what followed the voter's last entry.

**Fix.** A founding voter fills all its gaps from a source that is a follower. If a majority of the voters denies a range above the floor, the backfill asks the followers, standbys first and 64 at a time.
A follower's piece must touch an end of the gap, where its term and log index are compared. A mismatch rejects that follower, and never deletes a voter's entries.
The advice to expire a range appears only after that search, and names the followers that did not answer.
A follower or leaf that every voter denies keeps asking while no voter is complete, because the voters may still recover the range.

**Cost.** A successor that starts from a follower waits until its voters have copied their gaps. While a range is lost, each voter asks every follower about every 5 s.

**Tests.** `TestRecoverFromAFollowerFillsTheOlderGapsOfTheVoter` and `TestVotersCopyFromAFollowerWhatNoVoterHas` fail without the fix. `TestFollowerWithAnotherHistoryDeletesNothingOnAVoter` guards the new path.
