# A voter with a shorter retention hid the only holder of the older log
Area: storage

**Found by** an independent model tester, from the code. On real processes, a new voter joined while the only voter with the whole log was down.
After that voter had returned, `wait` succeeded, its removal was accepted, and the oldest event was lost.

**Cause.** One complete voter that lacked a gap was taken as proof that the gap was beyond retention. A voter with a shorter retention is complete
without entries that the others keep. The new voter so counted as complete too, and asked again only at intervals of up to 10 minutes.

**Fix.** An inventory carries its source's `retention_bytes`, and the limit that its disk allows. A complete voter is such proof only if neither is
below the requester's. Otherwise the silent voter [withholds](bug-silent-holder-of-the-log.md) the gap, and is asked every 2 s.
Limits that differ by under a sixteenth count as equal, because free space varies and a node copies nothing for so small a budget.

Comparing only the limits was rejected: `wait` would fail whenever a dead voter is replaced by one with a larger disk. So smaller disks do count
if a majority of the other voters has them. The leader would accept the removal on that majority's word anyway.

**Cost.** Two more numbers in a message of version 2. While a voter is down, `wait` fails for a voter that lacks the start of the log and has a longer retention
than all that answer, and that voter supplies no events to a backup.

**Tests.** `TestVoterWithAShorterRetentionDoesNotHideASilentHolder`, `TestSilentVoterWithholdsNothingBeyondAnEqualRetention` and
`TestSmallerDisksLimitTheRetentionOnlyAsAMajority` in `internal/replication/backfill`.
