# A repair and an offline backup omitted the entries above the commit index
Area: storage

**Found by** reading, as the siblings of [the same fault in a snapshot install](bug-install-drops-last-copy.md). The tests below then showed each.

**How it showed.** A voter had the last copy of acknowledged events, and had not learned of their commit. The events were lost in three ways:

- The voter found damage anywhere in its files. Its repair kept the log only through the commit index, and deleted the file `UNCONFIRMED` of an earlier install with the state.
- `backup --from-node` and `restore --from-node` did not read that file, even if the node's own snapshot proved its entries to be committed.
- `restore --events-from` ignored the tail of the backup, even if the survivor's log proved it.

**Cause.** Each of these paths had its own copy of the rule "keep what is committed", and took the local commit index for the cluster's.

**Fix.** All of them now use the install's rule: an entry is committed once a committed entry of the same term is known at the same or a higher index.
A repair saves the intact entries after its last committed one as unconfirmed suffixes, before it empties the log. Damage splits them into several, because a lost record may have replaced the ones before it.
They are deleted together with a former log that turns out to be another cluster's, whose terms would otherwise confirm them.
A suffix is no longer taken for expired because the log begins after it, but only once the floor has passed it too.

**What remains undecidable.** A stopped node whose next entries are of a later term has the same files whether its suffix was committed or replaced.
Its backup then lists that range as a gap, because the events may never have happened. The file stays on the node, and a running node confirms it through its peers.

**Cost.** A repair reads its last one or two segments once more, and writes the uncommitted entries once more.

**Tests.** `TestRepairKeepsCommittedEntriesAboveTheCommitIndex`, `TestSuffixIsDroppedWithAForeignLog`, `TestStoppedNodeSavesTheSuffixThatItsSnapshotConfirms` and `TestSurvivorGetsTheConfirmedTailOfABackup`.
