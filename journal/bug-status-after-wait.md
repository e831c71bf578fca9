# `status` showed a leaf as offline just after `wait` had succeeded
Area: operation

**Found by** an independent model tester, with no fault.

**Cause.** `wait` asks the node itself. `status` knows a follower or leaf only from the reports that it pushes, which take 250 ms for each hop.

**Fix.** `wait` also waits until the voters have a healthy report of each such node. It gives up after 5 s and succeeds, because the nodes are ready.

**Cost.** For a follower or leaf, `wait` makes at least one status query more.

**Test.** `TestWaitLastsUntilStatusHasTheReport`.
