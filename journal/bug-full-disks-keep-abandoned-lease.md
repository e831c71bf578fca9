# Full disks keep an abandoned lease with all its keys
Area: locks

This bug is open.

**Found by** an independent model tester, who checked [the fix for due jobs](bug-due-jobs-fill-disks.md). Two leases each had a claimed job of 8 KB and a presence key, and the voters refused puts.
Both keys were still served 15 s after the TTL of one lease, and 25 s after the removal of the other's owner. `lease revoke` was refused for space. That showed in 3 of 3 runs, and in neither of two with a job of 100 bytes.

**Cause.** `lacksSpaceToEnd` postpones the whole lease, although only the return of its jobs needs space. It also counts the lease's other keys.

**Why that fix stays.** Without it, the returned jobs use the reserve, and no command revives the cluster. This fault ends when space returns.

**What a fix needs.** The lease must end on time and delete its other keys, and each job must return later or without a second copy of its value in the log.

**Test.** `knownissues/testdata/leases/full-disks-keep-abandoned-lease.py` is its expected failure.
