# A succession skipped the restored events of an entry that straddled a gap
Area: consensus

**Found by** reading, as a sibling of [the same fault in the backfill](bug-backfill-of-backup-range.md).

**How it showed.** A founding voter had a gap, and the history holder had those events from a backup, in one events-only entry that stood for many. The voter copied none of them, and reported success.
The suspicion was about an entry that straddles the start of the gap. A test showed that one to be harmless, and the one that straddles the end to be lost.

**Cause.** Such an entry has the Raft index of the last entry that it stands for. That index was beyond the requested range, so the holder did not send it.

**Fix.** The voter requests the range with no end, and stops after the first entry that reaches the end of its gap. The history writer cuts that entry.

**Option that lost.** The holder could send one more entry. A voter of the previous release cannot cut it, and would retry for ever. The open request works with a holder of either release.

**Cost.** Each gap can transfer one part of 8 MB that is not needed.

**Test.** `TestFoundingVoterCopiesTheEventsOfAnEntryThatStraddlesItsGap`.
