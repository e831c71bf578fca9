# The longest log could be removed during its repair
Area: storage

**Found by** an independent model tester. The only voter that retained an event restarted with a damaged state. While it repaired itself, `member remove` accepted it
without `--force`, and the event was lost. If it died during the repair, `backup` and `log read` also omitted the event with no error.

**Cause.** Until the salvage, the voter listed only its new log. The leader compared that list, and each voter replaced its record of the old log with it.

**Fix.** A voter refuses to list its log until the salvage ends, so the others treat it as silent and keep their records.
A leader that judges its own removal has no such record, and assumes that its damaged log is the whole log.

**Cost.** During its repair a voter counts as a dead one does, with the [same false refusals](bug-dead-voter-on-equal-disk.md).
The repaired voter needs this build. If it leads and its disk limits its log, its limit may be lower than before the damage; that was not tested.

**Test.** `TestGuardProtectsTheLongestLogDuringItsRepair` in `backfill` fails without either half of the fix. `TestGuardAcceptsTheRemovalOfAnEqualLogDuringItsRepair` is its control.
In the tester's case on real processes, the removal is now refused and the event is read.
