# A leaf's repair deleted the intact entries of its log
Area: storage

**Found by** an independent model tester. One damaged byte cost a leaf every event that the voters no longer retained.

**Cause.** Only voters and followers [salvaged](bug-repair-deletes-whole-log.md) their log. A leaf's entries skip indexes, so an entry does not show where its
range begins, and the leaf's prefixes may have changed.

**Fix.** The salvage takes the start of a range from the previous entry. After damage, it takes it from the next commit record, or from the segment's slots.
A leaf records its prefixes in the history manifest at each start and install, and salvages only a log with the current ones.
The same scan keeps the entries after the damage in a leaf's history segment, and the entry after a damaged entry of a restore.

**Failed attempt.** The first version showed writes that a forced recovery had lost, because a leaf has no term boundaries. Such a recovery skips a million terms,
so a leaf now drops a log that ends that far before its snapshot.

**Cost.** A repaired leaf reads its old log once. It may then have a gap where the damaged entry was.

**Limits.** A leaf still drops the whole log if no start has recorded its prefixes (`repair_of_leaf_log`), or if it was offline during a forced recovery (`repair_after_forced_recovery`).
If neither a commit record nor a slot follows the damage, the next entry is lost too. Without its manifest, the salvage cannot exclude
segments with earlier prefixes, which exist for a few seconds after a change.

**Tests.** `TestLeafSalvageKeepsEachIntactEntry`, `TestLeafSalvageDropsALogWithOtherPrefixes`, `TestLeafSalvageDropsALogThatEndsBeforeAForcedRecovery`,
`TestDamagedHistorySegmentOfALeafKeepsItsLaterEntries` and `TestDamagedHistorySegmentKeepsItsIntactEntries` in `store`.

**Later.** A leaf with no recorded prefixes takes them from its checkpoint before the repair (`TestLeafSalvageTakesUnrecordedPrefixesFromTheCheckpoint`).

**Fixed last.** With the [repair in place](repair-in-place.md), a leaf gets the term boundaries with its snapshot, and keeps exactly the entries that the recovery has kept
(`TestLeafRepairKeepsTheEntriesThatAForcedRecoveryHasKept`). The tests above now have `Repair` for `Salvage` in their names.
