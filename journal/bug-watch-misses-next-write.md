# A watch missed a write that followed the call
Area: clients

**Found by** an independent model tester that built a dispatch system on the Go client. `Watch`, `Put` and then the iteration gave 0 of 10 events.

**Cause.** The watch started with the iteration.

**Fix.** `Watch` reads the log index before it returns. See [client-order](client-order.md#cursors-and-the-start-of-a-watch).

**Cost.** A watch with no start index waits for one read.

**Test.** `TestWatchHasTheWritesBetweenTheCallAndTheIteration`.
