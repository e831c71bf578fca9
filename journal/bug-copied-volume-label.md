# A node ran on a copy below the mount point of its recorded volume
Area: storage

**Found by** an independent model tester. The data directories were moved with `cp -a` while the volumes were mounted. At a later start the mounts
were late. The voters returned an old value, and acknowledged a write that was gone once the volumes were mounted.

**Cause.** The copy had the volume's label, so the node concluded that the operator had moved the part off its volume.

**Failed attempt.** Only a copy with the volume's latest [token](bug-start-on-empty-mount.md) replaced it. If the mount was late at the very first start
after the copy, the files were exactly those of an intended move, so the writes were still lost.

**Fix.** No copy in a plain directory replaces a recorded volume. Only the operator can tell a move from a late mount.

**Cost.** After a move off a volume, the node waits until the operator deletes the `mounted-*` file that the error names. So does `--from-node` on such a copy.

**Test.** `TestCopyReplacesARecordedVolumeOnlyWithoutItsRecord` in `node`.
