# One past quota error lets the floor pass an archive
Area: storage

**Found by** an independent model tester. Another program filled one voter's quota of 400 MB for a few seconds. Later the archiver paused during 48 MB of events, and the floor passed it, so the archive lacked acknowledged events for good.

**Cause.** The voter kept its size at the error as its quota, and reported 4 MB of room. The floor follows the voter with the least room.
[The probe of a quota](bug-raised-quota-blocks-puts.md) ends the tester's case, in which the voter has no headroom. It did not run once retention had given a voter some again.

**Fix.** A voter or standby probes for as long as it assumes a quota, for the free space that it knows of and the gain. The pause is at least a hundred times the duration of the probe.

**Cost.** On a file system that keeps a partial allocation, a failing probe takes the free space for a moment. A segment that is needed just then makes the voter reopen its storage.
The report of the room can still be 3 s out of date.

**Test.** `TestVoterWithHeadroomNoticesTheEndOfAQuota`.
