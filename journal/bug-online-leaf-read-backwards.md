# A client's local reads went backwards on an online leaf

**Found by** an independent model tester's history checker, with no fault. A client of a leaf read at log index 26772, and then locally at 26644.

**Cause.** To keep an offline leaf readable, the client never demanded from its leaf what it had seen on other nodes.

**Fix.** The client discards a response that is older than its earlier results, and lets the leaf wait for them. It accepts the older state
only after the leaf has applied nothing for 2 s, or for about half of the call's timeout if that is shorter. The leaf's own feed state
would not do: it notices a silent link late, and leaves of earlier builds do not send it.

**Cost.** On real processes, 298 of 300 local reads after a put were stale and took 0.6 ms. Now none is, and they take 13 ms. The first read after a leaf
goes offline can wait about 2 s. While a leaf replays a backlog for longer than `retry_timeout`, a client that has seen newer results gets `ErrBehind`.
A leaf that receives a long snapshot applies nothing meanwhile, so it counts as offline.

**A second find.** Another tester got stale reads in 99 of 100 calls with a deadline of 20 ms, for which the wait was zero. The wait now has a minimum of 35 ms, which adds up across calls.

**Open.** A leaf that is online but slower than that wait still counts as offline (`TestLocalReadWaitsForASlowLeaf`). The leaf could report that bytes
are arriving from its upstream; that has not been tried.

**Tests.** `TestShortDeadlineDoesNotMakeAHealthyLeafCountAsOffline`, `TestLeafReadsReflectEarlierResultsUnlessOffline`, `TestLocalReadWaitsForALeafThatMakesProgress` and
`TestStalledLeafIsReadWithinTheDeadlineAndLaterWithoutDelay`.
