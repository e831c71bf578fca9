# A removal trusted a voter that had space for the older log, but had not copied it
Area: storage

**Found by** an independent model tester, in the [first fix](bug-removal-of-longest-retention.md).

**How it showed.** The operator followed the refusal's advice and grew a disk from 150 to 168 MiB. `wait` and the removal succeeded, and 29 of 132 events were lost.
In a second case, the holder was down while its replacement joined. Its removal soon after its return lost 31 of 100 events.

**Cause.** The leader accepted any complete voter with an equal limit. But a voter resumes its copy only once its limit has grown by a quarter,
and asks about an unavailable gap at intervals of up to 10 minutes. It is complete meanwhile.
Also, a copied segment could have 64 MiB on any disk, so the first trim on a small disk dropped most or all of a copy.

**Fix.** The leader tells the remaining voters where the removed voter's log starts. One that starts later and has over a sixteenth of its limit free reopens its oldest gap,
and is not complete. It does not if it has already trimmed at that limit, so the refusals end. Copied segments now have the same size limit as live ones.

**Cost.** One more message type of version 2. The leader falls back to the plain survey if a peer rejects it. The removal may have to be repeated after `wait`.

**Second fix.** A voter with 68 MiB was still removed beside two with 64 MiB, because limits within a sixteenth counted as equal. A limit that `retention_bytes` sets is now compared exactly.
A voter with such a limit also reopens its gap if more than one segment of it is free, and then copies up to the limit itself
(`TestGuardComparesConfiguredLimitsExactly`, `TestGuardMakesAVoterUseTheLastSixteenthOfItsRetention`).

**Limit.** Full logs of equal limits still start at different indexes, and a removal can lose that difference. A limit that the disk sets keeps the tolerance (`removal_of_similar_log`).
It moves with each write, so an exact comparison would refuse removals at random among voters with equal disks.

**Tests.** `TestGuardMakesAVoterUseASlightlyLargerDisk`, `TestGuardMakesAReplacementCopyFromAReturnedVoter` and `TestTrimKeepsMostOfACopyOnASmallDisk` in `internal/replication/backfill`.
