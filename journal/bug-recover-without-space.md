# `recover` retired a cluster that lacked the space to continue
Area: backup

**Found by** an independent model tester, with real processes on a small file system.

**How it showed.** A sole voter with 100 MB of live data and 140 MB free was grown. It retired, failed with `no space left on device` every second, and served nothing.

**Cause.** The check asked for one copy of the live data, on the source's data directory only. The source stages one copy and imports a second, and it logs the leased keys again.
A backup's holder also keeps the file. Each other voter needs a copy, and the log that it takes from a follower.

**Fix.** Each node reports its three volumes, its leased bytes and its segments. The command adds up each participant's peak by file system, with a margin of an eighth.

**Cost.** It refuses some recoveries that would just have fitted. The new voters of `--add-voters` got [their check later](bug-recover-ignores-space-of-new-voters.md).

**Test.** `TestProposalNeedsSpaceForThePeakOfEachParticipant`.
