# An upload through a leaf cost its etcd callers their leases
Area: locks

**Found by** an independent model tester. At 256 kbit/s, one put of 1 MB let a lease of 10 s expire, and another client got its lock.

**Cause.** [The earlier fix](bug-renewal-behind-own-traffic.md) was only in the Go client. A node forwarded renewals on the connection of its callers' writes.

**Fix.** A follower or leaf repeats a late renewal through a second transport too. The repetition carries the node's fence, so that an abandoned revocation cannot apply after it.

My first version opened that transport only when a renewal was late. Through a saturated relay link that took 5 to 8 s, and the lease still expired in 1 of 5 runs.
It now opens at the node's first renewal, and the lease lasted in 4 of 4 runs, two of them with a TTL of 5 s.

**Limit.** If the link is already saturated at that first renewal, the handshakes are as slow as before.

**Cost.** A follower or leaf that has renewed a lease keeps a second transport to the voters until it stops, and has a goroutine for each pending renewal.

**Test.** `TestUploadThroughALeafDoesNotCostAnEtcdCallerItsLease` in the simulation.
