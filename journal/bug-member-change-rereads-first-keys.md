# After a fleet's key rotation, each member change pauses all writes
Area: writes

**Found by** an independent model tester. Once 80,000 trucks had each replaced their key, the addition of one member paused other writes for 400 to 500 ms, against 9 ms before.

**Cause.** The leader read the record of every first key twice for each member change, and once more for the next named write. The report of the limits read them once for each of seven quotas.

**Fix.** The leader reads them once, updates its table with each rotation, and checks only the members that a change names. The reports share one table for each member list. The pause is now 18 ms on a busy machine.

**What remains.** A new leader reads the records at its first named write or member change.

**Test.** The end of `TestStepsOfALeaseTransferDoNotLogItsRotations` counts the work of a removal after 1,000 rotations.
