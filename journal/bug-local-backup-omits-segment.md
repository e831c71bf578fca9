# `backup --local` on a full disk omitted a whole damaged segment
Area: backup

**Found by** an independent model tester, who saw it once on a full log volume.

**Cause.** An export first copies the intact entries of a damaged history segment to new files. On a full disk that failed, and `--local` accepts gaps.

**Fix.** If the copy fails, the export reads the intact entries from the damaged file. Other backups still refuse such a node.

**Test.** `TestLocalBackupOnAFullDiskHasTheIntactEventsOfADamagedSegment` in `backup`, which got 0 of 19 events without the fix.
