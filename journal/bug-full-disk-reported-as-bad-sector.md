# `--from-node` reported a full disk as a bad sector
Area: storage

**Found by** an independent model tester. With one damaged record in a history segment and a full disk, `backup --from-node` advised
deleting the segment, which would have lost its intact events.

**Cause.** The export dropped the error of the segment's recovery, and the check after it always named an unreadable sector.

**Fix.** The export returns the recovery's error. For a full disk, that error says to free space. A failing export costs one more attempt at the recovery.

**Test.** `TestDamagedHistoryOnAFullDiskReportsTheLackOfSpace` in `backup`.
