# A second restore refused a complete backup
Area: backup

**Found by** an independent model tester. A restored cluster lost its quorum, and its surviving voter restarted.
`restore --from-node --events-from` then said that a complete backup lacked events.

**Cause.** The restore [asked that voter about each gap](bug-events-from-gap-before-restore.md) with a watch. A voter that has had no quorum since its start serves none,
so the log indexes that the first restore had skipped counted as missing.

**Fix.** A status request may name a log index, and the node answers as compacted if its log lacks those events. That needs no quorum.
An older node ignores the index, and is asked with a watch as before.

**Test.** `TestVoterWithoutAQuorumConfirmsTheGapOfARestore`.
