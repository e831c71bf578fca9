# A replayed JSON `Lock` looked like a new hold
Area: locks

**Found by** an independent model tester. A repeated `Lock` with a request ID returned its first key with no replay header, while another lease held the lock.

**Cause.** The routes of the Lock and Election services are not generated, and dropped the headers of the gRPC response.

**Fix.** They pass the headers on, as the generated routes do. It costs nothing.

**Test.** `TestGatewayMarksAReplayedLock` in `etcdapi`.
