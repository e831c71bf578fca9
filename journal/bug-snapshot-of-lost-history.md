# Healthy nodes installed a lost history, or exited in place of its holder
Area: consensus

**Found by** an independent model tester. After a forced recovery, voters returned with a lost history that was longer and compacted, while the others had no leader.
With seven voters, the healthy ones installed its snapshot, and a linearizable read missed a write that was acknowledged after the recovery.
If a value differed, the healthy voters exited with status 7 instead. A leaf did both with a follower as its upstream.

**Cause.** For a compacted position, a sender compared only its own term boundaries, and a lost history has none of the recovery. The receiver checked the term of entries, but not that of a snapshot.
It also took any [mismatch of omitted values](bug-snapshot-keeps-lost-values.md) as proof that its own history was the lost one.

**Fix.** A store refuses a chunk whose term is below its applied term, and resumes no such snapshot. It discards the staged chunks after a mismatch of values.
After either conflict, the node asks each upstream for a ReadIndex before its snapshot, and avoids one that still conflicts for 15 s.
It exits only when two upstreams that confirmed a ReadIndex contradict it, because one may have [misplaced data](bug-misplaced-block.md). One suffices if it is the only other voter.
Neighbors send only entries, whose terms were checked already, and backfill compares the terms at the ends of a gap.

**Failed attempt.** The refusal alone was not enough on real processes. Healthy voters kept leaving Raft for the longer log, and elected nobody.
A voter now ignores a source whose log ends in a term below its applied one. A leaf still installed the lost history, because the forced recovery of a sole voter repeated the lost term.
A forced recovery of one or two voters now skips terms too.

**Cost.** A node with lost values starts up to three snapshots before it exits. If it reaches only one of several upstreams, it stays behind and reports the conflict in its status.

**Not fixed.** Two histories with the same terms and no conflicting value still look alike. Only [two old disks](bug-two-old-disks.md) or a recovery by the first release cause those.

**Tests.** `TestHealthyChildSurvivesAContradictingSnapshot` and `TestTwoCurrentUpstreamsRevealALostHistory` in `feed`,
and `TestVoterDoesNotCopyFromALongerLostHistory` and `forced_sole_voter.txt` in `consensus/core`.
