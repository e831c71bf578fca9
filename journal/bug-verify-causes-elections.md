# `verify` caused a series of elections
Area: operation

**Found by** the benchmark on 33 machines with shared disks. Five of seven comparisons caused 1 to 11 leader changes.

**Cause.** The scan had no limit on its I/O, and each leader resigned although every voter was as slow.

**Fix.** Scans share [one budget](background-work.md#one-budget), and a stalled leader stays while the others stall too.

**Cost.** `verify` and backups take about four to five times as long under load.

**Tests.** `TestJobsShareOneBudget` and `TestLeaderStaysWhenEveryDiskHangs`.

**On real processes.** One machine with a fast disk did not reproduce the elections. Seven voters with 60,000 keys then shared one emulated disk that took 5 ms for each
request, and their files were evicted from the page cache between puts. In 48 s of `verify`, the first release went through six terms, and 6 of 10 puts failed.
It had no election without `verify`. With the fix, 240 s had no election, and all 179 puts succeeded within 0.55 s. Neither run lasted until `verify` had finished.
