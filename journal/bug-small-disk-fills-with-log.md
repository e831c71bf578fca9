# A disk below 640 MiB filled with log for good
Area: storage

**Found by** an independent model tester, who overwrote one key on a voter with default settings and a disk of 500 MiB.

**Cause.** The size of a segment followed only `retention_bytes`. The tenth of the disk that retention keeps free was smaller than the next segment of 64 MiB.

**Fix.** A segment has at most 1/128 of the space. See [disk-space](disk-space.md#what-else-was-needed).

**Test.** `TestFullDiskFreesItsOverwrittenLog` covers the release of an overwritten log. The tester's reproduction, which is not in the repository, passes on real processes.
