# A short storage outage deleted intact events
Area: storage

**Found by** an independent model tester, whose loop devices failed for 1 s on all voters during a `log read`. No release had the bug.

**How it showed.** Each voter had returned by snapshot before. All of them then returned 0 of 30 acknowledged events, with exit code 0.

**Cause.** Any I/O error in a history segment counted as damage, so the log deleted the segment, and the reader went on to the next.
Opening the log had the same rule, for the history's manifest too.

**Fix.** After an I/O error the log writes and syncs a probe file and reads again, twice. Only a read that still fails is damage.
If a probe fails, the read or the opening fails, and nothing is deleted.

**Cost.** A bad sector on a full disk is not repaired until the probe fits, and can keep the log from opening until then.

**Tests.** `TestDiskOutageDuringReadKeepsHistory`, `TestDiskOutageDuringOpenKeepsHistory` and `TestUnreadableHistorySectorBecomesGap`.
