# One unreadable sector took a node out for good
Area: storage

**Found by** an independent model tester, with a FUSE file system that fails the reads of one sector.

**How it showed.** The node stopped, reopened the same files and met the sector again, without end. In a sealed segment the scrub ended its
pass there in silence, so it never found later damage.

**Cause.** Only a failed checksum counted as damage, and the scrub discarded an error that it believed to be latched.

**Fix.** A failed read of the live log stops the store. At the next opening the node reads that file, writes and syncs a probe, and reads the
file again. If only the reads fail, the replica is damaged and is repaired. Taking every I/O error for damage was rejected: one outage of a storage
network would make all voters give up intact replicas. Any other early end of a scrub is logged.

**Cost.** Such a repair begins a second later than one for a checksum.

**Tests.** `TestUnreadableSectorIsFoundByTheScrubAndRepaired` and `TestDiskOutageIsNotTakenForAnUnreadableSector`.
