# A damaged standby never frees its log for the repair
Area: storage

**Found by** an independent model tester. One bit of a standby's checkpoint flipped, and the snapshot did not fit beside its log. It stayed in `disk_full`, while a voter and a plain follower with the same disk repaired themselves in 3 s.

**Cause.** The store deletes the former log of a node that obeys the floor only if another voter is complete. The node asked for that only if it ran consensus, which a standby and a demoted voter do not.

**Fix.** Every node that obeys the floor asks.

**Cost.** A standby now also keeps its damaged state until the voters have a leader, as a voter does.

**Test.** `TestDamagedStandbyFreesItsLogForTheRepair`.
