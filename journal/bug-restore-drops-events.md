# `restore --from-node` dropped every appended event
Area: backup

**Found by** an independent model tester. After the restore, `log read` printed none of ten events and exited with 0.

**Cause.** The restore copied a snapshot and the unapplied entries. Events are only in the log.

**Fix.** `CopyFrom` and `CopyRebased` write the source's events as the history of the copy; see [backup-events.md](backup-events.md).

**Test.** `TestBackupAndRestore`, whose last case restores from a voter and reads the events.
