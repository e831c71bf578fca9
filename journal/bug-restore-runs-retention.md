# A restore ran retention on the survivor
Area: backup

**Found by** an independent model tester, by reading. A unit test confirmed it; it was not tried on real processes.

**Cause.** Retention follows free space, and a restore's own copies take that space. The survivor and each copy then dropped their
oldest events, with no error.

**Fix.** The stores of a restore run no retention. A restore that does not fit fails.

**Test.** `TestReplicaKeepsItsEventsWhileTheDiskFills`.
