# A metered leaf stayed on a stale or fallback upstream
Area: feed

**Found by** an independent model tester. After minutes on a depot without a WAN, a metered truck served an old route for 45 to 70 s after its own link had returned. It also stayed on a voter after its feed server was back.

**Cause.** The delay between two searches for a better upstream doubled up to 1,024 times on a metered leaf, and 64 times on an idle one, whatever was wrong with the present upstream.

**Fix.** On a stale upstream the factor is at most 64 for a metered leaf, which is 19 s, and 16 for any other. On a fallback it is 4, and grows after 3 minutes on a metered leaf, so that the leaf returns within a tenth of the outage.
My first fix kept it at 4. An independent model tester saw that a metered leaf would then make handshakes every 12 s for as long as its feed servers are away.

**Cost.** While no feed server answers, a metered leaf searches about 15 times in the first 3 minutes, and about 10 times in each doubling of the outage. With two relays, that tester counted 26 handshakes in the first 150 s, against 4 before. While its upstream is stale, it searches about every 13 s. I did not measure that traffic.

**Tests.** `TestIdleLeafLeavesAStaleUpstreamAfterALongOutage` and `TestMeteredLeafReturnsToAFeedServerAfterALongOutage`.
