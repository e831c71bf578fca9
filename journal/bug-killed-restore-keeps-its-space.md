# A killed `restore` left its copies behind
Area: backup

**Found by** an independent model tester. The repetition then failed for space on a disk of the documented size.

**Cause.** The work directory had a random name, and only the command that made it removed it. `undo --backup` did the same.

**Fix.** Both commands lock their work directory, and first delete each unlocked one of the same path.
The name was first `DIR.NUMBER.tmp`. Another independent model tester showed that this also deleted a cluster that an operator had moved aside under a date, so it is now `DIR.peerlog-work-NUMBER.tmp`.

**Cost.** Where a directory cannot be locked, as on NFS and Windows, a second command for the same path makes a running one fail.

**Tests.** `TestRestoreDeletesOnlyTheAbandonedWorkDirectoryOfItsDestination`.
