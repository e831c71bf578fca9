# A repair is an install in place
Area: storage

**Problem.** A repair moved the replica to `damaged/`, took a snapshot, and then copied the intact entries back. For that time the disk held the log twice,
and retention took the old copy for another program's files. That [lost events on a nearly full disk](bug-retention-during-salvage.md).
The copy also had its own states: a marker for a replaced replica, a nested log for a second damage, a retry loop that deleted segments after 30 s,
a status field that backups waited for, and a call in `restore`. Each had come from a bug. A leaf [dropped its log](bug-repair-of-leaf-log.md) after a forced recovery.

**Rule.** A repair makes the replica empty and deletes nothing. The next install turns the former log into history, exactly as it does with the log of an intact node.

1. A file `repair` in the data directory makes the following steps repeat after a crash.
2. The state's files move to `state/former/`. They stay until the install, unless the snapshot needs their space.
3. The log keeps its ID and its files. The history manifest lists the committed range of each segment, and a new manifest starts an empty live log.
   An intact active segment is sealed where it is. A history beside a base of 0 is the former log.
4. The snapshot's term boundaries and position cut that list, and the install commits it.
5. A damaged segment is an unreadable history segment, which the store already knew how to handle: it copies the intact entries, and the backfill fills the rest.

**Options.**

| Option | Why not |
|---|---|
| Keep the copy, and stop retention meanwhile | Tried before: the copy then filled the disk for 30 s. |
| Rename segments back from `damaged/` | The new log had another ID, which seeds each checksum. An ID for each segment needs a new manifest format, which a rollback cannot read. The renames and the manifest are also not atomic together. |
| Verify each segment before it is listed | The node would need a state between its install and its history again, for minutes at 400 GB. Instead a scrub at 256 MiB/s follows the install. |
| Send the term boundaries to every leaf | A leaf of version 2 refuses a chunk with a system key. Only a leaf of version 3 gets them, and does not store them. |
| Keep a leaf's log if its upstream sends no boundaries | It would show lost writes. Dropping it would lose events. So the leaf refuses that snapshot, and says that the voters need the upgrade. |

**What the range finder reads.** For a sealed segment it reads the summary, the first slot, and the slots from the commit index on. A seal proves that the next sequence
continues the segment, since a reset leaves an unsealed or missing one in between. So only the last segment is ever sealed by a repair: a seal elsewhere would
let a later commit record confirm entries that a reset had dropped.

**A foreign log.** A node in repair reported no position, so nothing compared its former log. With another cluster's unlabeled log and a damaged manifest or checkpoint, a follower and a leaf
served that cluster's events in 6 of 6 runs. A voter did too if its log did not open and the terms were equal. Now the node delays the install, and sends the last timed position of that log
as a start with the empty filter. The upstream compares it as it does for an intact child, also at version 2, and offers the snapshot again, which resumes at its end. That costs two round trips.
Sending the position with the first start would save them, but only the snapshot's boundaries tell a suffix that a recovery has lost from a foreign log. A check in the backfill would come after the first read.

**Replaced voters.** The check that precedes a repair asked only the cached and configured voters. A damaged follower that had missed the replacement of all of them never began, although one of their
addresses led to a new voter. It now also asks the voters that those dials reveal.

**Results.** The case `repair_with_low_disk_space` (40 MB of log from the first release, 30 MiB free, a damaged checkpoint) keeps its oldest event. A repair with an intact log copies no entry.

**Wrong guesses.** I expected the rename alone to end the loss. The copy of one damaged segment still lowered the free space below retention's reserve for a moment, so retention now counts that
segment as free while it is copied. A spare segment of 26 MiB also left no block for the manifests, so a repair deletes the spare first.
A leaf with 1 MiB free stalled, because its feed failed before it had staged a chunk, and only a staged chunk made the repair free space. A feed that waits for space now does so too.

**Limits.**

- The intact entries of a damaged segment need space for their copy. If the disk lacks it, a node without a floor drops its oldest history for it.
- Until the scrub reaches a damaged record in a sealed segment, the node reports that range as held, as with any damage that is not yet found.
- The log keeps its ID, so a copy from before the repair is recognized by its commit index alone, which is recorded within 2 s of the install.
- Entries above the snapshot's index are dropped, and come again from the cluster.
- A disk with no free block and no `RESERVE` cannot take the new manifests, so the repair waits for space.
- Version 2 does not start between the beginning of a repair and its install. It would delete the former log, so the manifest of that log has a format version that it refuses.

**Tests.** In `store`: `TestRepairSurvivesACrashAtEveryFileOperation`, `TestRepairOfARandomLogKeepsNoUncommittedEntry`, `TestRepairOnANearlyFullDiskKeepsTheWholeLog` and
`TestLeafRepairKeepsTheEntriesThatAForcedRecoveryHasKept`. In `node`: `TestVoterResumesItsRepairAfterACrashAtEveryFileOperation`.
