# A briefly full disk ended a salvage
Area: storage

**Found by** an independent model tester. Another program filled a repaired voter's disk for under a second, and the voter lost most of its intact entries.

**Cause.** Any error of the salvage deleted the rest of the damaged log. A history segment was deleted even if its copy had failed for lack of space.

**Fix.** A full disk keeps the source, and the salvage is retried 30 times, a second apart.

**Cost.** The damaged log can occupy a full disk for 30 s longer.

**Limit.** After those retries [the oldest segments are deleted](bug-repair-deletes-whole-log.md), because the damaged log may itself be what fills the disk.

**Test.** `TestSalvageRetriesAfterAFullDisk` in `node`.
