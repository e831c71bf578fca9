# The removal of a node ended the etcd sessions that renewed through it
Area: locks

**Found by** an independent model tester, with no fault. After `member remove` of a voter or follower, the renewals in flight through it got TTL 0, although
their leases were alive. clientv3 then closed the session and stopped renewing, so 5 or 6 of 2,000 sessions lost their locks. No lock had two holders.

**Cause.** The leader denies a forwarded renewal if the forwarding node is no longer a member. On a stream with several leases,
`LeaseKeepAlive` [answers a denial with TTL 0](bug-etcd-renewals-refused.md), and it did not tell the denial of the node from that of a lease.

**Fix.** If a voter or follower is itself denied as no member, the stream ends with `Unavailable`, and the client renews through another node.
A removed leaf still answers TTL 0, since its leases end with it. The node recognizes the denial by its message, which earlier leaders send too.
The first fix missed a node that was removed while it was cut off, whose connections the voters then refuse. Another independent model tester showed that, and it now ends the stream too.

**Cost.** None.

**Test.** `TestRemovedNodeDoesNotReportALiveLeaseAsEnded` in `etcdapi`, with a fake service. The tester's script gave no TTL 0 in nine removals with the fix, and had given it in seven without.
