# A little more free space after a restart made backups fail and `log read` hang
Area: clients

**Found by** an independent model tester. Equal disks limited the logs of three voters. After a rolling restart, another program freed 8% of each disk.
Every backup then failed with "still copying the log", and `log read` waited without end, while `wait` and `status` reported healthy voters. The end of a repair had the same effect.

**Cause.** A restart forgets that retention has dropped the oldest log. That gap then opens once a sixteenth of the limit is unused, but only a growth by a quarter
woke the backfill. Readers waited for a gap that nothing filled or marked as unavailable.

**Fix.** The store announces each time that the unused part of the limit opens or closes the oldest gap.
The first fix missed the second threshold, half of the limit, at which a follower or leaf copies its lost log. Another independent model tester showed the same hang there.

**Cost.** One survey of the peers when the gap opens.

**Test.** `TestGapThatASmallGainOfFreeSpaceOpensIsAnnounced`.
