# With the log on its own file system, the history window was emptied
Area: storage

**Found by** an independent model tester. With 2 MB of live values and a state disk of 100 MB, a read five writes back failed as compacted up to 156 times in 50 s,
and some puts were refused. A btrfs subvolume for the log also caused those reads to fail.

**Cause.** [An earlier fix](bug-log-mount-outgrows-state-disk.md) counted the whole unreleased log against the state's disk, overwritten values included.
The disk then counted as low, and the node released the log through its last entry, which ends the window.

**Fix.** The key index sums the current values that only the log holds, and no more than that sum counts against the state's disk.
Once it takes half of the headroom, cleaning releases only the older half of the unreleased log. The window ends only when the disk is nearly full with those values counted.
The state's `RESERVE` was sized for a segment of the log, and took 80 MB of those 100. It is now limited by the state's working space.

**Cost.** One addition for each applied change. If the live values take a large part of the state's disk, the window is still shorter than the retained log.

**Test.** `TestOverwritesKeepTheHistoryWindowOnASmallStateDisk`. The tester's case now shows no error on two mounts or on btrfs.
