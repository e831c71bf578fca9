# An unreadable history counted as absent
Area: storage

**Found by** an independent model tester. The history files of two voters failed with I/O errors for 15 s while an erased voter asked for them.
That voter became complete without the log and never asked again. Both holders could then be removed without `--force`, which lost every event.

**Cause.** An unreadable segment is a gap until its file returns. A source answered a survey from its readable ranges alone, and a denial by every voter is final.

**Fix.** A source that has nothing to offer but an unreadable file answers with an error, so it counts as silent. While it has such a file,
it is not complete for its status, for `wait` or for the removal guard.

**Cost.** If the last copy stays unreadable, `wait` blocks until the operator deletes the file, which the status names. Backups already did so.

**Test.** `TestUnreadableHistoryIsNotADenial` in `backfill`.
