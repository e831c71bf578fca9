# Jobs that become due fill the voters' disks
Area: storage

**Found by** an independent model tester, who checked [the priorities for space](bug-refused-writes-fill-disks.md). Delayed jobs of 300 KB filled three disks until they were refused.
When they became due, they used the working space and the reserve, and no command revived the cluster.

**Cause.** I had exempted every expiry and revocation, on the wrong assumption that they log little. The end of a lease logs the whole value of each delayed or claimed job again.

**Fix.** The end of a lease has the priority of what it returns: that of a put above 4 KiB, that of a failed compare below, and the highest with no job. A revocation below the limit gets the space error.
An expiry waits, and the leader continues with the later deadlines. Such a lease of a removed member becomes due, and waits in the same way.

**Cost.** While puts are refused, a delayed job arrives late, and so does a crashed worker's. Nobody could claim those jobs meanwhile.

Postponing the whole lease was [a bug too](bug-full-disks-keep-abandoned-lease.md), so now only its jobs wait.

**Test.** `TestLeaseEndsOnFullDisksAndItsJobsReturnOnceThereIsSpace`.
