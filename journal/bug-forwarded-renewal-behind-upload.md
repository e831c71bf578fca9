# An upload through a leaf cost its etcd callers their leases

**Found by** an independent model tester. At 256 kbit/s, one put of 1 MB let a lease of 10 s expire, and another client got its lock.

**Cause.** [The earlier fix](bug-renewal-behind-own-traffic.md) was only in the Go client. A node forwarded renewals on the connection of its callers' writes.

**Fix.** A follower or leaf repeats a late renewal through a second transport too. The repetition carries the node's fence, so that an abandoned revocation cannot apply after it.

**Left.** That transport opens only once the link is saturated. Through a relay at 256 kbit/s that took 5 to 8 s, and the lease still expired in 1 of 5 runs.
Opening it at the first renewal has not been tried.

**Cost.** Such a node has a second connection to each voter until it stops, and a goroutine for each pending renewal.

**Test.** `TestUploadThroughALeafDoesNotCostAnEtcdCallerItsLease` in the simulation.
