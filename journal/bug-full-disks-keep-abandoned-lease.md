# Full disks keep an abandoned lease with all its keys
Area: locks

**Found by** an independent model tester, who checked [the fix for due jobs](bug-due-jobs-fill-disks.md). Two leases each had a claimed job of 8 KB and a presence key, and the voters refused puts.
Both keys were still served 15 s after the TTL of one lease, and 25 s after the removal of the other's owner. `lease revoke` was refused for space. That showed in 3 of 3 runs, and in neither of two with a job of 100 bytes.

**Cause.** The leader postponed the whole lease, although only the return of its jobs needs space. It also counted the lease's other keys.
A postponed lease stayed behind the cursor of the expiry even after its job was deleted.

**Fix.** `revokeLease` now decides for an expiry, a revocation, a removal and the renewal of a restored lease alike. If the jobs lack space, it deletes the other keys and gives the lease to an owner that nobody has the key of.
No request finds such a lease, and it no longer counts toward its member's share. It stays due, and returns its jobs once they fit. The delete of one of its jobs moves it ahead of the cursor.

**Rejected.** Deleting the claimed keys too would leave a job neither queued nor claimed, so a program that waits for both prefixes to be empty would stop early. A leader of an earlier release would also never return that job.
The chosen form needs no cluster version, because such a leader sees an ordinary lease that is due.

**Cost.** While puts are refused, the claimed key of an ended lease stays, and its worker can still complete the job. No other worker has it meanwhile. Below cluster version 4, an admin's `lease list` still shows the ID.

**Tests.** `TestLeaseEndsOnFullDisksAndItsJobsReturnOnceThereIsSpace` and `TestPostponedLeaseIsDeletedWithItsJob`.
