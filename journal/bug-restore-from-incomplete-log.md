# `restore --from-node` advised a survivor that was still copying its log
Area: backup

**Found by** an independent model tester. The quorum was lost while an erased voter copied the older log. That voter was one entry ahead of a complete survivor,
so the restore refused the complete one, and then kept 0 of 20 events with exit code 0.

**Cause.** The comparison of survivors looked only at the ends of their logs. The two could not be merged either, because a voter that has restarted
without a quorum refuses `backup --local`.

**Fix.** The restore exits with 1 if a running node's log reaches into a range that the survivor lacks. `backup --from-node` saves the stopped node's events
for `--events-from`, which now also accepts a backup that ends within the survivor's unapplied log.

At first any `--events-from` skipped the check, and a second model tester kept 13 of 32 events with an old backup. The check now applies to the merged copy too.

**Rejected.** An unverified voter could have served `backup --local`, but it would check the caller against a member list that may be old.

**Cost.** One new flag. Logs at their retention limit begin at different indexes, so such a restore usually needs the extra step or `--ignore-other-survivors`.

**Tests.** `TestRestoreNamesASurvivorWithOlderEvents` and `TestSurvivorGetsItsGapFromABackupThatItHasNotApplied`.
