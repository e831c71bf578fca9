# An offline truck's client could not read its own leaf
Area: clients

**Found by** an independent model tester that built a dispatch system on the Go client. After one read from a voter, every local read on the offline
leaf failed after 9 s.

**Cause.** The client demanded from its leaf the log index that it had seen on the voter.

**Fix.** Local reads stay on the leaf, and only the leaf's own results raise their minimum. See [client-order](client-order.md#reads).

**Cost.** Such a read can be older than the client's results from a voter. A [later fix](bug-online-leaf-read-backwards.md) limits that to a leaf that makes no progress.

**Tests.** `TestOfflineTruckReadsItsLeaf` and `TestLocalReadsStayOnTheLeafAndFollowOnlyItsResults`.
