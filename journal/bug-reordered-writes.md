# A failover reordered one goroutine's writes
Area: writes

**Found by** an independent model tester that built a dispatch system on the Go client. Each leader kill inverted 6 to 15 of 600 asynchronous appends,
and a timed-out put overwrote a later one.

**Cause.** Pending writes were resent in map order, and the leader knew of no order between them.

**Fix.** With `InOrder`, each attempt names the pending write before it. See [client-order](client-order.md#writes).

**Cost.** It needs protocol version 2. Writes outside an order are still unordered, so that a stuck write delays no other goroutine.
A [fence](bug-late-write.md) now covers those that time out.

**Tests.** `TestOrderedWritesKeepTheirOrderThroughFaults` and `TestTimedOutWriteCannotOvertakeALaterOne`.
