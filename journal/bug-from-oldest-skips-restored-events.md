# A start at the oldest event omitted every restored event
Area: clients

**Found by** an independent model tester, with the manual's own example after a restore. `log read` printed four events, and `from_oldest` gave only the one after the restore, with no error.

**Cause.** A watch that includes puts is refused until the first complete log index, and the client took that refusal for the start of the log.

**Fix.** Before it skips a range, the client reads that range's appended events. If any match, it delivers them and ends with the gap's error, as a reader of appended events alone does. See [range-states.md](range-states.md).

**Cost.** Such a reader now needs the index in that error to reach the present: as its cursor, or with `--skip-gaps-before`.

**Test.** `TestStartAtOldestDeliversTheEventsOfABackup`.
