# Under a leader of the first release, a dead voter with the longest log was removed
Area: storage

**Found by** a developer, in the output of a tester's script. Only a stopped voter retained an event, and an upgraded voter had recorded that.
This release's `member remove` was accepted with no `--force`.

**Cause.** The client checks a removal for such a leader. It took a complete remaining voter for enough, and did not read that voter's records.

**Fix.** The client refuses if the records show that the silent voter had the longest log, by the rule that backups and reads use.

**Cost.** The removal also needs `--force` if a remaining voter of the first release has as much log, unless it has the whole log.

**Test.** The rows with a longer log in `TestRemovalUnderAReleasedLeaderKeepsTheOlderLog`.
