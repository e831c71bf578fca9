# A second repair never began if the log had moved to a volume during the first
Area: storage

**Found by** an independent model tester. The voter logged "moving it aside" each second, and never said why that failed.

**Cause.** The [second repair](bug-second-damage-during-salvage.md) renames the unsalvaged log into the current one, which fails across file systems.

**Fix.** It copies the log in that case. A failure to move a replica aside is now logged.

**Cost.** The copy needs space on the volume. What does not fit is lost, unless a peer has it.

**Test.** `TestSecondRepairCopiesTheUnsalvagedLogToANewVolume` in `node`.
