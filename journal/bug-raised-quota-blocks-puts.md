# Puts stay refused after a disk quota is raised
Area: storage

**Found by** an independent model tester, with btrfs quota groups. After one `EDQUOT`, puts were refused although the quota had been raised eightfold, or the other files under it deleted.

**Cause.** `statfs` does not show such a quota, so the store takes its own size at the error as the limit. It kept that for an hour, and nothing looked whether the space was back.

**Fix.** While that limit leaves no headroom, the store tries every 3 s to allocate a file with no name. If five times the working space fits, it forgets the quota, and if twice fits, it raises it by that much.
A feed that waits for space sees that as a gain.

**Wrong guess.** The first probe ran while the reserve file was released, and took its space for a gain. All voters then forgot the quota at each reopening, and failed on the next put. The probe now adds the missing reserve.

**Cost.** Up to two failing allocations every 3 s on a disk that is full. A quota that was raised is learned again only by exceeding it.

**Test.** `TestPutsResumeOnceOtherFilesNoLongerUseTheDiskQuota`.
