# A voter that had given up on silent voters counted as complete
Area: clients

**Found by** an independent model tester. A minority with the older log was down for 30 s while the other voters still copied it, after a growth from 3 to 7
or two new disks. Once all ran again, `wait` succeeded at once and the old voters' removal was accepted. 9 and 3 of 20 events remained.

**Cause.** After 10 s the copying voters marked the gap as unavailable, so that readers would not wait. They then reported that they had nothing left to copy,
until a recheck whose interval grows to 10 minutes.

**Fix.** That of [the silent holder](bug-silent-holder-of-the-log.md): the silent voters withhold the gap, so the node stays incomplete and asks again every 2 s.
Both of the tester's runs then kept 20 of 20 events.

**Limit.** A voter whose own retention is full counts as complete. Its denial lets the others give up, so give all voters the same retention.

**Test.** `TestGapIsWithheldWhileItsOnlyHolderHasNeverAnswered`, at cluster version 2, in `internal/replication/backfill`.
