# Deletes did not free a full state disk beside a log mount
Area: storage

**Found by** an independent model tester, and left by [the fix that limits the puts](bug-log-mount-outgrows-state-disk.md). It still showed if another program filled the state's disk,
or if the first release had accepted more values than fit. Puts stayed refused after every key was deleted, until the disk grew.

**Cause.** Cleaning releases the log in passes, and each pass shortened the history window only to its own end. The rest of the window still referred to the deleted values,
so the passes copied them until the disk was full, and never reached the deletes. A pass also covered at least one segment, which is sized for the log's file system.

**Fix.** The window is shortened to the end of the last pass before the first begins, and is emptied if maintenance fails on a full disk.
With two file systems, a pass may end within a segment, and no pass that may copy much begins while the state's disk lacks its working space.

**Cost.** Old log indexes become unreadable at the start of a release instead of during it. While the live values do not fit, the log is not released, so it can exceed its retention
and fill its volume (`TestKnownIssueFullStateDisk`). Releasing it would delete the only copy of those values.

**Test.** `TestDeletesFreeAStateDiskThatCannotHoldTheValuesOfTheLog`. Both cases were also run on real mounts of 64 and 256 MiB, where puts now resume after the deletes.
