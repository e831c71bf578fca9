# A backup took a shorter log if the voter with the longest one refused
Area: backup

**Found by** the model that fixed [the backup during a salvage](bug-backup-during-salvage.md), from the code. On real processes, the voter with the longest retention
restarted while it was cut off from the others. `backup` exited with 0, and held no event.
An independent model tester got 1 of 51 events from a follower with a short retention, while every voter refused.

**Cause.** The command asked the longest log first, and took the next one after any refusal.

**Fix.** The command asks only the nodes that reach as far back as every voter that gives its status, ready or not. If they all refuse, it fails.
The log of a voter in a salvage counts as whole.

A voter that lags keeps entries that the others have dropped, and would so block every backup. The log of a complete voter with as high a retention limit
therefore suffices, and the status has the new field `backfill.retention_limit_bytes`.

**Cost.** A backup with events fails while the only voter with the longest retention is running and cannot send them.

**Limit.** A voter that gives no status within 2 s counts as down, and the events then come from [the longest log that remains](bug-backup-from-shorter-log.md),
unless [its record](bug-removal-of-longest-retention.md#a-stopped-voter-was-not-compared) shows a longer retention.

**Tests.** `TestShorterLogIsNoEventSourceWhileAVoterRetainsMore` and `TestBackupWaitsUpToFiveSecondsForAGapInTheLongestLog` in `cmd/peerlog`.
