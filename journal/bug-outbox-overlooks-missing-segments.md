# The outbox overlooked missing segments, and stopped at an unreadable one
Area: clients

**Found by** two independent model testers. If the first file of an epoch was missing, its writes vanished with no rejection. A damaged segment was deleted if the leaf restarted during its upload.
A segment with a bad sector stopped all uploads, or the start of the leaf. By reading, `Flush` reported too low a log index after a full disk and a crash.

**Cause.** The start took everything before the first file for resolved, damage was recorded only in memory, and a failed read was repeated for ever.

**Fix.** The start accounts for each position between the progress and the last confirmed write. A range with no file may be lost, or may have been resolved while a full disk kept the progress from being saved.
The leaf asks the cluster, by uploading an unsigned write at the last position of the range. The mark repeats the outcome if it has passed that position, and the reply has the log index for `Flush`. Any refusal lists the range as rejected with an unknown outcome.
This needs no new message, so it works with a leader of version 3. Rejecting every such range would report writes as unknown after each crash of an earlier release, which saved its progress only every 30 s.

A segment is compared with its range before it is deleted, and kept if they differ. After a failed read the store probes the disk, as [the replica](bug-unreadable-sector.md) does, and then reads the file by sectors.
An outbox of version 3 has no record of its last confirmed write, so a damaged end there becomes one rejection.

A second model tester found two faults in the first version. A missing segment that was put back was deleted unread, and a list showed a missing range as rejected before the cluster had been asked.
Such a file now makes the leaf open its outbox again, or is listed with its content if its writes are already rejected. A missing range is listed as pending. `TestMissingSegmentThatReturnsIsUploadedOrListed` shows the first.

**Cost.** After a full disk and a crash, the resolved writes count as pending until the leaf is online. [A later fix](bug-outbox-overlooks-missing-epoch.md) covers an earlier epoch whose files are all gone.

**Tests.** `TestMissingFirstSegmentsAreRejected`, `TestFlushAfterAFullDiskAndACrashCoversTheDeletedSegments`, `TestDamagedSegmentIsKeptAcrossARestart`, `TestDamagedEndOfAnOutboxOfVersion3IsRejected` and `TestUnreadableSegmentIsDamagedOnlyIfTheDiskWorks`.
