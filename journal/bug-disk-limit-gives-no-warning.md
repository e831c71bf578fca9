# The limit disk_bytes jumps to full with no warning
Area: storage

**Found by** an independent model tester, who followed the manual. Keys grew while others were overwritten, and the used ratio went from 0.6 to 1 in one step, when the first put was refused.

**Cause.** The ratio counted only the live data, from the time when a voter's log yielded its space. It also ignored a separate log volume until that was full.

**Fix.** It counts what the store cannot free: the live data, the log above the floor and the reserve file, but no more than the files take. Of two volumes it describes the fuller one.

**Cost.** A retention that takes nine tenths of a disk now causes a lasting warning. Little room for new keys is left then.

**Test.** `TestDiskLimitWarnsBeforeTheLogFillsTheDisks`.
