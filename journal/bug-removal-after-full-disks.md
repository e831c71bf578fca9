# The only voter with the oldest events could be removed after the other disks were full
Area: storage

**Found by** an independent model tester.

**How it showed.** Three voters had equal settings, and one was stopped. Another program filled the other two disks for 7 s, so those voters dropped 182 of 600 entries.
Both reported a complete log after the space was back. `backup` then exited with 0, and so did `member remove` of the stopped voter (6 of 6 runs).

**Cause.** A drop on a full disk counted as [a drop by retention](bug-raised-retention-blocks-removal.md). A voter also took a complete peer as proof that the entries
were beyond retention, although that peer had not yet noticed its free space. The peer then took the first voter as proof in turn.

**Fix.** A voter records whether `retention_bytes` or its disk caused its last drop, and tells its peers only of the first kind. After the second kind, it waits for
a silent voter once it has space again, unless a peer has dropped the entries at an equal or higher `retention_bytes`.

**Cost.** A second empty file. A backup and the removal of a dead voter are refused in that state, until the removal is forced or the log has reached its limit again.

**Limit.** The disk is [part of the retention limit](../docs/operations.md#retention). A voter therefore waits for nothing until that limit has grown by a quarter, or it restarts with space.
Until then, [the record of the silent voter's log](bug-removal-of-longest-retention.md#a-stopped-voter-was-not-compared) refuses its removal and the backups
(`TestGuardProtectsAStoppedVoterWhileTheOtherDisksAreFull`).

**Test.** `TestFullDisksDoNotHideASilentHolder` in `internal/replication/backfill`.
