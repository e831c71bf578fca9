# A start before `replica/log` or `replica/state` was mounted destroyed the replica
Area: storage

**Found by** an independent model tester, in three forms.

- All voters started once before one of those volumes was mounted. After the mount and a restart, no voter had an acknowledged value in any file.
- Before the first checkpoint, voters without their log volumes founded the cluster again, and acknowledged a second write at log index 2.
- A voter without its state replayed its log onto an empty store, and never recovered. If it then won a recovery election, the whole cluster served nothing.

**Cause.** A start created whichever part was missing. If the two parts disagreed, it moved the intact one to `damaged/`, and the next start deleted the volume as a failed replacement.
A founding checkpoint beside a new log, or a whole log beside a new state, did not even count as a disagreement.

**Fix.** A voter creates no part of a replica that has the other, and retries each second. Only an empty mounted volume counts as a new disk, which starts a repair.
A log with entries and no checkpoint is damage. `--from-node` creates no missing log either.

**Cost.** A voter no longer repairs itself after one of the two directories was deleted by hand. Its error says to move the other aside.

**Limit.** A wrong volume, or old files in the bare mount point, still looked like damage until nodes [recorded their volumes](bug-late-mount-over-old-files.md).

**Tests.** `TestVotersWaitForALateMount` and `TestVoterRepairsAReplicaWithOnePartLost` in `node`.
