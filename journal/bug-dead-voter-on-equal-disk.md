# A dead voter on an equal disk blocks backups once the live data grows
Area: storage

**Open.** The case is `dead_voter_on_equal_disk`.

**Found by** an independent model tester. Three voters had equal disks of 400 MB. One died, and the live data grew by 60 MB. Backups with events and reads of the whole log
then failed, and the removal needed `--force`. Had that voter run, it would have dropped the same entries.

**Cause.** The record of a silent voter keeps its last limit, while the limits of the others fall with their free space.

**No fix was built.** The dead voter does hold entries that no other has, so the refusal loses nothing. A record would need the size of the disk to tell the two situations apart.

**Small disks.** The limits also fall by 4 to 11 MB while the logs first fill, with 2,000 live keys. If the voter stopped before that, the backup and the removal were refused
on disks of 64 and 100 MB, and succeeded on disks of 200 and 400 MB (one run each).

**A small retention.** An independent model tester got the same refusals with an equal `retention_bytes` of 4 MiB, after two puts of 1.48 MB. With 1, 7, 8, 16 and 32 MiB, it did not.
The [protection of a dead voter's log](bug-removal-after-raised-retention.md) caused it: `IsUnderfilled` takes its margin from the largest remaining segment, but retention can leave more free.
No fix was tried. The protection stays, because the loss that it prevents is worse. The case is `dead_voter_at_small_retention`.
