# Rejected writes filled a leaf's disk
Area: clients

**Found by** an independent model tester. An admin narrowed a grant, and 30,000 queued writes of 7 MB became rejections that took a disk of 100 MB. The leaf then served nothing.

**Cause.** Each rejection had its own file of 4 KiB, and obeyed neither `outbox_bytes` nor the reserve.

**Fix.** Consecutive rejections of an upload share one file, whose name has their range. Dismissing the first or the last renames it, and any other splits it.
Beyond 1,024 such files, a new one must fit the limit and the reserve, or the uploads wait until writes are dismissed. The first ones are exempt, because a single rejection must not keep a full disk from being freed.

**Cost.** The content of a dismissed write stays on the disk until the others of its file are dismissed.

**Tests.** `TestConsecutiveRejectionsShareAFileAndAreDismissedOneByOne` and `TestUploadsWaitWhileScatteredRejectionsExceedTheLimit`.
