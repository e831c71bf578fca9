# A leaf reported a lower log index at its first start with `trust_disk_offline`
Area: feed

**Found by** an independent model tester, on a loop device. A leaf had shown log index 22, and lost its power. It was started with `trust_disk_offline`, as its own error advised, and showed the same values at log index 2.

**Cause.** Without that setting, a leaf does not sync an entry that only moves its position, because after a reboot a quorum verifies it anyway. The next process trusted the disk by its own setting, and not by that of the process which had written it.

**Fix.** A leaf creates the file `replica/unsynced` before the first such entry. It syncs and deletes the file when it stops, and so does a process with the setting once it is verified.
A start after a reboot does not trust a replica with that file. Its error names the file, for an operator who prefers the lower index to a truck without data.

A diverged replica loses the file when it is set aside. At first it kept it, and an independent model tester found that the manual's steps for reading it then failed; `TestDivergedReplicaOfALeafIsReadOffline` covers that.

**Option that lost.** A sync before each read that reports an unsynced index would keep the leaf readable. It would put a flash write into the local reads of every leaf with the default setting.

**Cost.** One file creation in each process of a leaf, and two syncs at its stop. A leaf that gets the setting only after a power loss needs one contact.

**Test.** `TestLeafReportsNoLowerIndexAtItsFirstStartWithTrustDiskOffline`.
