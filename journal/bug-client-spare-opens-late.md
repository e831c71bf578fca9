# One upload cost a Go client its lock
Area: clients

**Found by** an independent model tester, with a put of 1 MB at 128 kbit/s and a TTL of 5 s.

**Cause.** The client opened its spare transport only when a renewal was late, and the handshakes on the saturated link outlasted the lease.

**Fix.** It opens that transport at its first background renewal, [as a node does](bug-forwarded-renewal-behind-upload.md).
With a TTL of 5 s at 128 and 256 kbit/s, the lock lasted in 4 of 4 runs, against 1 of 4 without the early opening.

**Cost.** Every client that holds a lease for a third of its TTL keeps a second transport until it closes. That counts toward its member's share of connections.

**Left.** The handshakes are still slow if the link is saturated before the first renewal. Opening at the grant would only shorten that interval,
and would add connections for every short lock. With a link queue of 2 s, the tester also lost a lease of 10 s in half of the runs,
probably because the spare connections share that queue and its drops. Pacing the upload was not tried.

**Test.** `TestClientKeepsASpareConnectionFromItsFirstRenewal` in the simulation. The known issue `renewal_on_saturated_link` combines both remaining triggers.

The [send window](send-window.md) has since replaced the second connection, and fixed what was left.
