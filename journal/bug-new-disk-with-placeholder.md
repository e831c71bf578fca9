# A new disk with a dot file or a quota file waited for an operator
Area: storage

**Found by** an independent model tester. A voter whose recorded volume was replaced did not repair itself if the new one held `.keep` or `aquota.user`.

**Cause.** The [check of recorded volumes](bug-late-mount-over-old-files.md) took any file for the data of a wrong volume.

**Fix.** It ignores dot files and quota files at the top of a volume. Files in a dot directory still count.

**Limit.** A volume that the first release filled during a rollback has no label, and looks like a wrong one. The node waits, and its error now says
to delete the record if the volume is the right one (`new_volume_in_rollback`). It also waits on a new `replica` volume with a used log volume mounted in it.

**Test.** `TestNewDiskMayHaveDotFilesAndQuotaFiles` in `node`.
