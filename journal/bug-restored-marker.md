# A marker that was restored from a copy verified an old disk
Area: consensus

**Found by** an independent model tester, who copied a voter's data and marker, and put both back after a later write. With the write's other holder down, the write was lost.

**A wrong proof.** I had argued that no fix exists, because the voter has the same disk, marker and boot ID as one that was only killed. That compared the content of the files, and forgot their times.

**Fix.** A marker now ends with the time of its write and the birth time of its file. It is void, as after a reboot, if the file was modified more than 200 ms later, or has another birth time.
That covers `cp`, an archive, `rsync` and a backup tool, on followers and leaves too. A node whose write was delayed by a pause writes the marker again. Earlier releases ignore the addition, and their markers stay valid.

**Option that lost.** The change time of the file would also expose `cp -p` onto the existing marker. But `chown -R` in a container's entry point moves it too, and every restart would then count as a reboot.
The two times that are used need no agreement with the present clock, so no step of the clock voids a marker.

**A bug of the first fix.** An independent model tester read that an idle node of the previous release writes the same marker again at its start. After a rollback and a second upgrade, that passed for a copy.
This release now sets an unused field, which earlier ones reset, so their writes always differ.

**What remains** is in [the limits of recovery](limits-of-recovery.md).

**Cost.** Two reads of the clock for each write of the marker. A marker that you move to another file system is void.

**Test.** `TestMarkerThatIsRestoredFromACopyIsVoid`. The scenario `outdated-disks` now moves the marker of the earlier machine aside and back, because a copy would no longer test the rule for outdated markers.
