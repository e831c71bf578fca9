# A new voter with a higher retention blocked backups while another voter was dead
Area: backup

**Found by** an independent model tester, in the [fix for the longest log](bug-backup-skips-longest-log.md).

**How it showed.** During the replacement of a site, a voter joined with a higher retention. Once the others had trimmed their logs, every backup failed until the last dead voter was removed.

**Cause.** The new voter had the longest log, so it was the only allowed source of events. It refused, because the dead voter might have had older ones.

**Fix.** Such a voter sends its events if its log has no gap and reaches as far back as that of every complete voter.
It still refuses at cluster version 1, and after a drop for disk space.

**Cost.** If the dead voter did have a higher retention than the others, the backup omits its older events, as it does without the new voter.

**Test.** `TestVoterWithAWithheldGapSendsEventsIfItContainsACompleteLog` in `internal/replication/backup`.
