# Paused `Observe` clients of small values blocked the other watches of a leaf
Area: clients

**Found by** an independent model tester, who checked the [fix for large values](bug-paused-observer.md). Thirty JSON clients of `Observe` were paused
while the leader proclaimed 8,000 values of 1,000 bytes. Another watch then got no event of 10 KB until they closed their sockets.

**Cause.** `Observe` sends a watch response event by event, and the watcher keeps the memory of the whole response meanwhile.
A value below 1 KiB had no hold, and only a hold disconnects a client that does not read.

**Fix.** `Observe` holds a value of any size. In the tester's case the event was then 8.6 s late, which is the [known delay](bug-blocked-watches.md).

**Cost.** Each small value now takes a timer. An observer that has not read for 5 s can be disconnected while a watch waits for memory, however small its values are.

**Test.** `TestObserversStalledAtASmallValueDoNotBlockOtherWatches` in `etcdapi`.
