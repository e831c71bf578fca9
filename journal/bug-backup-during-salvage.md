# A backup during a salvage omitted events
Area: backup

**Found by** an independent model tester. The voter with the longest retention was ready again after a repair, and still copying its damaged log.
A backup then held 4 of 31 events, and exited with 0.

**Cause.** The backup chose the source of its events by the oldest log index, which does not count the entries of a damaged log.

**Fix.** The status has the field `salvage_pending`. The backup waits while a ready voter reports it, and fails after a minute.
That alone was not enough: the voter then still had to copy the damaged entry, so a voter with a shorter log sent the events.
The backup therefore also waits up to 5 s while the longest log has a gap. After that it fails.

**Cost.** A backup can be delayed or fail even if other voters have all of the events. `--no-events` and `--local` do not wait.

A voter that is not ready yet needed [another fix](bug-backup-skips-longest-log.md).
`--from-node` had [the same bug](bug-stop-during-salvage.md).

**Test.** `TestBackupWaitsForTheSalvageOfAReadyVoter` in `cmd/peerlog`.
