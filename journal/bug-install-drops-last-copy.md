# A snapshot install deleted the last copy of acknowledged events
Area: storage

**Found by** two independent model testers, one through an ordinary install and one through a succession. One voter lagged, a second was killed under appends, and the disk of the third was lost during the first one's backfill.
The second voter returned with its intact disk, installed a snapshot, and deleted the last one to four acknowledged events. After a succession the range was recorded as lost, and nothing said so.

**Cause.** An install kept the log only through the voter's own commit index. A voter learns of a commit after the client does, so a crash leaves acknowledged entries above that index.
The snapshot has their keys, but not their events.

**Fix.** Every install first saves the entries above the commit index in the file `UNCONFIRMED`, which no reader or peer sees. One leader wrote all entries of a term.
So a saved entry is committed, with all before it, once any committed entry of the same term is known at the same or a higher index.
The node learns such entries as its backfill approaches the suffix from above, and then moves the proven part into its history.
Until it has copied the range that a voter holds after its gap, it does not deny that gap to the voter, or a successor would record the range as lost first.
A suffix that nothing confirms stays on the disk until the history has its range, or retention passes it.

**Options that lost.**

- Ask the snapshot's source where the term ends. That needs a new message on two paths, which an older source cannot answer, and the source may itself lack that part of the log.
- List the suffix in the history manifest, which needs no copy. An earlier release would take that manifest for damaged, and drop the whole history.

**Cost.** An install after a crash writes the uncommitted entries once more, and keeps them in memory until the backfill has their range. No message changes, and an earlier release ignores the file.

**Tests.** `TestSnapshotInstallKeepsTheLastCopyOfAnAcknowledgedEvent` runs whole nodes, and requires every acknowledged event on every voter.
`TestInstallKeepsCommittedEntriesAboveTheCommitIndex` covers a later term, a replaced end and a succession, and `TestSuffixThatNoNodeCanConfirmStaysOnTheDiskUnread` the undecidable case.
