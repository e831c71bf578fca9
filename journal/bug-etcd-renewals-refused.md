# An etcd client lost its leases through a healthy node
Area: locks

**Found by** independent model testers, with an import over a link of 2 MiB/s, and with a lease of another member.

| How it showed | Cause | Fix |
|---|---|---|
| A follower that lagged by 3 s refused every clientv3 renewal with "no leader". | clientv3 requires a leader for its keep-alive stream, and a follower took a stale feed for a missing leader. | Keep-alive streams of followers and leaves ignore that metadata. For other calls, a stale node asks for a read index twice a second, and has a leader if one answers. |
| One refused lease cost its client the others. | The refusal ended the stream, and discarded the replies behind it. | On a stream with other leases, the refused one gets TTL 0. |
| `raft_term` was 0 on followers and leaves. | Only voters tracked the term. | They report the term of their last applied entry. |

**Cost.** The refusal on a stream with one lease takes 100 ms longer.

**Tests.** `TestLaggingFollowerHasALeaderAndRenewsEtcdLeases` and `TestRefusedEtcdRenewalKeepsTheOtherLeasesOfItsStream` in the simulation.
