# A catch-up by snapshot dropped appended events
Area: feed

**Found by** two independent model testers.

**How it showed.** A leaf that was offline for 16 s lost the events of that time, and `log read` exited with 0. A rolling reboot of the voters,
12 s each, erased every event from all of them, although each had synced the events and kept its disk.

**Cause.** A returning node gets a snapshot whenever that is smaller than the backlog. A snapshot holds no events, and its install reset the whole log.

**Fix.** An install keeps the old log as [history segments](log-history.md), and the node [copies the gap](backfill.md) from a peer. A reader waits at a
gap or fails, and never skips it. Always replaying was rejected, because a leaf's keys would stay stale for the whole backlog.

**Cost.** The node downloads the backlog after all, in the background. The log has a new manifest and a new kind of segment, which the first release ignores.

**Tests.** `TestEveryRoleFillsItsGapWithoutTheLeader` and `TestHistorySurvivesFaultAtEveryOperation`.
