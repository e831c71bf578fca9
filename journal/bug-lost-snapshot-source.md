# A bare quorum never resumed after the source of its last voter's snapshot had crashed
Area: feed

**Found by** an independent model tester. The other voters' logs had passed the staged snapshot. The voter kept searching, and the term rose every 1.6 s.

**Cause.** A node gives up a staged snapshot after 5 to 60 s of one search. A voter with no leader ends its copy after 1.5 s, and each new search restarted that time.

**Fix.** The deadline lasts until a search succeeds. The first case now resumes after 5 s, and the fix costs nothing.

**Test.** `TestRestartedCopyGivesUpASnapshotThatNoVoterCanResume` in `feed`.
