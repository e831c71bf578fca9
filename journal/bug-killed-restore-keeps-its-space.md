# A killed `restore` left its copies behind
Area: backup

**Found by** an independent model tester. The repetition then failed for space on a disk of the documented size.

**Cause.** The work directory had a random name, and only the command that made it removed it. `undo --backup` did the same.

**Fix.** Both commands lock their work directory, and first delete each unlocked one of the same path.

**Cost.** Where a directory cannot be locked, as on NFS and Windows, a second command for the same path makes a running one fail.

**Tests.** `TestRestoreDeletesOnlyTheAbandonedWorkDirectoryOfItsDestination`.
