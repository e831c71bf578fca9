# One damaged byte cost a whole history segment
Area: storage

**Found by** the author of [the salvage](bug-repair-loses-intact-log.md), as one of its limits. After a restore, each of three voters got one flipped bit, at different offsets of its history.
All three then had 75 of 100 events, and 36 after a second round.

**Cause.** A start, a read or the scrub deleted a history segment at its first bad checksum.

**Fix.** The segment is kept like [one with a bad sector](bug-read-outage-deletes-history.md), until its intact records are copied to new segments. That scan needs neither the header nor the slots,
and also reads past a bad sector. An export of events finishes it before it skips a gap. The same two rounds now leave 100 of 100 events.

**Cost.** The node reads the segment into memory, and writes it again. On a full disk it counts as incomplete until there is space, or the file is deleted.

A [later fix](bug-repair-of-leaf-log.md) keeps the entries after the damage on a leaf, and the entry after a damaged entry of a restore.

**Tests.** `TestDamagedHistorySegmentKeepsItsIntactEntries` and `TestSalvageKeepsOnlyIntactCommittedEntries` in `store`.
