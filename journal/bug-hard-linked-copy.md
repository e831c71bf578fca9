# A node changed a hard-linked copy of its directory
Area: storage

**Found by** an independent model tester.

**How it showed.** After `cp -al` of a stopped follower, the follower's retention cut segments of the copy to half, and `restore --from-node` on the
copy failed. In another run the follower sealed the shared active segment, whose successor the copy lacked.

**Cause.** Removal truncates a file in steps, and the log appends to its active and spare segments in place. Neither looked at the link count.

**Fix.** A file with another link is only unlinked. A start replaces a linked active segment with a copy. No other data is written in place.

**On a full disk** that copy failed, so the node did not open its storage. Deleting `RESERVE` freed nothing, because the other link kept it. The node now truncates that file,
which holds no data, and sizes it for the active segment too. It unlinks a linked spare instead of copying it.
A log under 2 MiB had no reserve, and now has one for its last two segments, which takes 320 to 640 KiB with small entries.

**Left.** A node without a reserve, because a full disk has used it up or the first release wrote its files, still waits for free space (`TestKnownIssueHardLinksOnFullDisk`).
So does one that stopped just after a rotation, before the next maintenance had enlarged its reserve.
It cannot write without changing the copy, and nothing that it deletes frees space. A log that opens read-only would not help a sole voter, which must store a new term before it serves a read.
So no fix exists for a sole voter with no free block: the new term needs a block, and every block of its log belongs to the copy too. No data is lost, and the node does not answer wrongly.

Three changes could narrow the issue, and none was built:

| Change | What it would cover | Why it was left |
|---|---|---|
| Copy only the used part of the active segment, with a smaller size in its header | A disk with some free space, but less than a segment | It rewrites a header during recovery, and does not help a full disk. |
| Enlarge the reserve when the store closes | An orderly stop just after a rotation | It misses a kill, and a store also closes because its directory was replaced, where it must not write. |
| Open the storage read-only | Local reads, and linearizable ones if other voters have a quorum | Every part of a node assumes a writable log. |

**Cost.** That start copies one segment, or two just after a rotation. A copy of a running node is still not consistent.

**Tests.** `TestHardLinkedCopyOfAClosedLogStaysUnchanged`, `TestRemovalDoesNotTruncateAnotherHardLink`, `TestStoreWithAHardLinkedCopyOpensWithinItsReserve` and
`TestSmallStoreWithAHardLinkedCopyOpensWithinItsReserve`.
