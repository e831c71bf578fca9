# A job with a TTL became permanent once it was claimed
Area: locks

**Found by** an independent model tester. A job of `put --ttl 4s` whose claim was abandoned was still queued after 8 s.

**Cause.** The record of a claim had only the job's key and value, so the job returned with no lease.

**Fix.** From cluster version 4 on, the record has the job's lease. The job returns on that lease, or not at all if it has ended. A running claim is not affected.
A claimed key that is claimed again keeps no lease, because that lease is a worker's.

**Cost.** One more lookup for each leased key that is changed or expires, once the cluster has had a claim. A dead letter still has no lease, and neither has a job whose lease has meanwhile reached its limit of keys.

**Tests.** `TestReturnedJobKeepsItsLease`, `TestJobWhoseLeaseHasEndedDoesNotReturn` and the others in `job_lease_test.go`.
