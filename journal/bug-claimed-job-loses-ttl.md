# A job with a TTL became permanent once it was claimed
Area: locks

**Found by** an independent model tester. A job of `put --ttl 4s` whose claim was abandoned was still queued after 8 s.

**Cause.** The record of a claim had only the job's key and value, so the job returned with no lease.

**Fix.** From cluster version 4 on, the record has the lease of a put with a TTL, which the key's attachment marks. The job returns on that lease, or not at all if it has ended. A running claim is not affected.

My first version kept any lease. An independent model tester showed that this lost the job of a producer whose session had ended, which the last release promises to return.

**Cost.** One more change for each put with a TTL, and one more lookup for each leased key that is changed or expires, once the cluster has had a claim. A dead letter still has no lease, and neither has a job whose lease has meanwhile reached its limit of keys.

**Tests.** `TestReturnedJobKeepsItsLease`, `TestJobWhoseLeaseHasEndedDoesNotReturn` and the others in `job_lease_test.go`.
