# A snapshot install on a full log volume stopped the voter
Area: storage

An independent tester of small disks found this bug. The keys outgrew one voter's state disk, so its log filled its own volume and used up
the reserve there. After the keys were deleted, the voter received a snapshot. From then on, each start failed with
`allocate 262144 bytes: no space left on device`, even with a larger state disk. No acknowledged write was lost.

## Cause

An install commits its manifest and then resets the log. The reset needed a new segment of 256 KiB. Each start repeats the reset before
retention runs, so nothing freed the old segments.

## Fix

If that segment does not fit, the reset creates one of about 1 KiB, which has room only for its seal. Retention then trims the old
segments, which have become history. The order of the writes and the formats are unchanged. The cost is one more rotation, and only on a full disk.

`TestInstallFinishesWithoutSpaceForAnInitialSegment` fails without the fix.

## Still open

The reset needs a few blocks for the small segments and the manifests. Deleting a segment first was
rejected without a trial: after a crash, the manifest would name a missing file, which is corruption.
