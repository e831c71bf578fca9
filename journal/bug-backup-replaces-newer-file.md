# A slow backup replaced a newer one of the same name
Area: backup

**Found by** an independent model tester. Two overlapping commands both exited with 0, and the file lacked a write that the later one had reported.

**Cause.** The command checked for the file at its start, and ended with a rename, which replaces.

**Fix.** It ends with a hard link, which fails if the name exists. On a file system without links it reserves the name with an exclusive create.

**Test.** `TestBackupKeepsAFileThatAppearsDuringTheDownload`.
