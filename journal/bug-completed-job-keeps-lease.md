# `/v1/complete` kept the lease of each finished job
Area: locks

**Found by** an independent model reviewer. 200 completed jobs left 200 leases, each for its whole TTL. At 222 jobs a second, a TTL of an hour would fill a node's share.

**Cause.** Only the Go client revoked the lease that a claim had granted. A completion over HTTP or by the command has only the guard, and cannot tell that lease from a shared one.

**Fix.** From cluster version 4 on, the record of a claim says whether it has granted its lease. The transaction that completes or retries the job ends that lease, unless it then has another key.

**Cost.** A worker cannot name the lease of a finished claim in its next one. It must grant a lease to share.

**Test.** `TestLeaseThatAClaimHasGrantedEndsWithThatClaim`.
