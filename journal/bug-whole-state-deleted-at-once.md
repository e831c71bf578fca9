# A whole replica was deleted at once
Area: storage

**Found by** an independent model tester, who traced the pauses of the timed fault scenarios. On a file system with `discard`, each freed MiB stalls every other sync for about 0.3 ms, so a state of 10 GB would stall the disk for 3 s.

**Cause.** Segments and value files were removed in steps, but the former state after a repair, and a discarded replica, with `RemoveAll`.

**Fix.** `disk.RemoveAllInSteps` shrinks each file in steps, pauses between small files, and follows no symbolic link.

**Cost.** Such a deletion runs at about 500 MB/s, so a repaired node with 10 GB is ready up to 20 s later.

**Test.** `TestRemoveAllInStepsTruncatesEachLargeFileAndFollowsNoLink`. No scenario's pause was reproduced, so it is not shown that this ends one.
