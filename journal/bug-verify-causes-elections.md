# `verify` caused a series of elections

**Found by** the benchmark on 33 machines with shared disks. Five of seven comparisons caused 1 to 11 leader changes.

**Cause.** The scan had no limit on its I/O, and each leader resigned although every voter was as slow.

**Fix.** Scans share [one budget](background-work.md#one-budget), and a stalled leader stays while the others stall too. One machine did not reproduce
the elections, before or after.

**Cost.** `verify` and backups take about four to five times as long under load.

**Tests.** `TestJobsShareOneBudget` and `TestLeaderStaysWhenEveryDiskHangs`.
