# A repair deleted the intact part of a damaged log
Area: storage

**Found by** an independent model tester. One of three voters got a new disk, and each of the others had one flipped byte, in different entries.
The backfill's reads met them in turn. Thousands of log indexes were lost on all voters, although every entry had an intact copy.

**Cause.** A repaired node deleted its damaged replica as soon as it was ready, which needs only a snapshot. It relied on peers that were about to do the same.

**Fix.** A ready voter first moves the intact entries of its damaged log to its new history. It neither answers nor sends backfill requests until then.
An entry is kept only if a later record commits it, no missing record can have replaced it, and no term boundary shows that a recovery lost it.
Each segment is deleted once it is copied, so the step needs little space and resumes after a restart.

Keeping the damaged replica until the backfill ends was rejected: nothing reads it, so the backfill would end without the entries all the same.

**Cost.** A repaired voter reads its old log once, instead of fetching it, and is no backfill source meanwhile.

**Later fixes** cover [cluster version 1, followers and small disks](bug-repair-deletes-whole-log.md), and [history segments](bug-damaged-history-segment.md).

**Tests.** `TestSalvageKeepsOnlyIntactCommittedEntries` in `store`; `TestRepairNeedsOnlyTheDamagedEntriesFromPeers` and
`TestDamageDuringSalvageKeepsTheNewerReplica` in `node`.
