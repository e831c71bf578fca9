# A metered leaf stayed on a stale or fallback upstream
Area: feed

**Found by** an independent model tester. After minutes on a depot without a WAN, a metered truck served an old route for 45 to 70 s after its own link had returned. It also stayed on a voter after its feed server was back.

**Cause.** The delay between two searches for a better upstream doubled up to 1,024 times on a metered leaf, and 64 times on an idle one, whatever was wrong with the present upstream.

**Fix.** On a stale upstream the factor is at most 64 for a metered leaf, which is 19 s, and 16 for any other. On a fallback it is 4 for every node.

**Cost.** While no feed server answers, a metered leaf dials them about every 12 s. While its upstream is stale, it searches about every 13 s. I did not measure that traffic.

**Tests.** `TestIdleLeafLeavesAStaleUpstreamAfterALongOutage` and `TestMeteredLeafReturnsToAFeedServerAfterALongOutage`.
