# A voter with a lost history made leaders resign in a loop
Area: consensus

**Found by** an independent model tester, after two forced recoveries and a reboot. One recovery is enough: all three voters reboot before the holder of the lost
history has returned. The cluster then answered nothing, and no voter said why.

**Cause.** The recovery quorum needs all three. The holder voted, but could not acknowledge a log that contradicts its committed entries, so each leader resigned.
The holder waited 3 s before it stopped, and began that wait again in each term.

**Fix.** The wait spans terms for as long as the holder commits nothing. It exits with status 7, and the others then advise a forced recovery.

**Cost.** None. Writes still need that forced recovery, as with any one of three voters down after a reboot. Counting the holder's vote without its
acknowledgement was rejected, because the two remaining disks have no margin for an old one.

**Test.** `TestVoterWithLostHistoryStopsAlthoughItsLeadersResign` in `consensus`.
