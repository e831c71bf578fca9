# A node changed a hard-linked copy of its directory

**Found by** an independent model tester.

**How it showed.** After `cp -al` of a stopped follower, the follower's retention cut segments of the copy to half, and `restore --from-node` on the
copy failed. In another run the follower sealed the shared active segment, whose successor the copy lacked.

**Cause.** Removal truncates a file in steps, and the log appends to its active and spare segments in place. Neither looked at the link count.

**Fix.** A file with another link is only unlinked. A start replaces a linked active or spare segment with a copy. No other data is written in place.

**Cost.** That start copies up to two segments. A copy of a running node is still not consistent.

**Tests.** `TestHardLinkedCopyOfAClosedLogStaysUnchanged` and `TestRemovalDoesNotTruncateAnotherHardLink`.
