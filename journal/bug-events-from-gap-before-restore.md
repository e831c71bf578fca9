# A restore accepted a gap in the events that began before the last restore
Area: backup

**Found by** the model that fixed [the coverage check](bug-events-from-coverage.md), from the code. A test against a running restored cluster showed it.

**Cause.** A restore skips log indexes, and a file does not tell such a skip from events that its node had yet to copy. `restore --events-from` accepted both.

**Fix.** The command watches both ends of each such gap on the running node with the longest log, and accepts the gap only if that node refuses both as compacted.

**Cost.** If that node is not ready for a watch, a complete file of a restored cluster is refused too. The error says to stop that node and use its events.

**Test.** `TestRestoreRefusesAGapThatBeginsBeforeTheLastRestore` in `cmd/peerlog`.
