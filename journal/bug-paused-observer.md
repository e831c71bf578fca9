# Paused `Observe` clients blocked the other watches of a leaf
Area: clients

**Found by** an independent model tester. Three JSON clients of `Observe` were paused while the leader proclaimed values of 1 MB. Another watch then got no event until they resumed.

**Cause.** `Observe` sends within its watch's callback, so it kept its part of `watch_bytes`. It had no hold, and only a hold disconnects a client that does not read.

**Fix.** It holds each value in `watch_bytes` while it sends, as a watch does. The other watch was then 10.5 s late once, which is the [known delay](bug-blocked-watches.md).

**Test.** `TestStalledObserversDoNotBlockOtherWatches` in `etcdapi`.
