# The only voter with the oldest events can be removed after the other disks were full

**Found by** an independent model tester. The bug is open, and no fix has been tried.

**How it showed.** Three voters had equal settings, and one was stopped. Another program filled the other two disks for 7 s, so those voters dropped 182 of 600 entries.
Both reported a complete log 12 or 40 s after the space was back. `backup` then exited with 0, and so did `member remove` of the stopped voter, without `--force` (6 of 6 runs).
If that voter kept running, or returned first, the others copied everything back.

**Cause**, from reading the code. The backfill's `isDroppedByRetention` gives up the oldest gap once half of the voters have `HasDroppedLog`. A drop under disk pressure
sets that flag too, and it stays set. A build from before that rule accepted the removal in 4 of 6 runs, so the rule is not the only cause. The other is not known.

**Test.** The case `removal_after_full_disks` is expected to fail. The same rule refuses too much in [another bug](bug-dead-voter-after-new-disk.md), so run both cases after a fix.
