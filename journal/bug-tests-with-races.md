# Three tests failed now and then
Area: testing

**Found by** CI, and traced by an independent model tester, who also paused random processes for 300 ms. The product was right in each case.

| Test | Cause | Fix |
|---|---|---|
| `TestLockOfTheLostWritesIsNotGrantedAgain` | The holder could reach the successor, and learned of its loss 66 to 471 ms after `recover`. The test passed only if it ran before that. | The holder cannot connect until the test has checked that it still acts. |
| `TestRepairKeepsNoEntryOfAForeignLog` | In fake time, both clusters could get the same term, index and cluster time in nanoseconds. It failed 25 of 295 runs. | The clusters' clocks differ before each write. It then failed 0 of 575. |
| `TestWaitDoesNotTrustTheIndexesOfACutOffNode` | It counted the delay of its own request against the node. | It computes the bound again for each attempt, as `peerlog wait` does. |

The scenario `membership` runs all nodes on one disk, so a leaf's erasure stalled the voters' syncs with its discards. The harness now keeps those files open until the run ends. No limit has changed.
