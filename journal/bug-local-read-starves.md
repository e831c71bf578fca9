# Local reads never succeeded on a lagging voter with etcd writers
Area: clients

**Found by** an independent model tester, on a voter that lagged by 1 s. [An earlier fix](bug-native-read-misses-etcd-write.md) caused it, and no release had it.

**Cause.** The voter raised each attempt's minimum index to its latest etcd write, and the client let each attempt wait only 250 ms.

**Fix.** After a refusal at an index other than the one that the client is about to send, a retry on the same node may wait for up to a minute, while the node applies entries. Only a log index that the voter has promised to an etcd client allows more than 3 s.
The first fix allowed 3 s, and a tester then failed on a voter with a longer lag.
A client that may use other nodes first looks for one for 1 s, so its failover still takes 250 ms.

**A regression.** At first the minute applied to every such refusal. A model tester's read of a follower that was replaying a backlog then took 60 s to fail instead of 6 s,
because the client's own writes kept raising the index. The node now checks its promise (`TestLocalReadOfAReplayingFollowerEndsAfterTheRetryTimeout`).

**Cost.** Such a read of a stalled voter can fail up to 3 s later. It still fails if the voter applies nothing for 3 s, and it can outlast `retry_timeout` on a voter that is slow.

**Tests.** `TestLocalReadOutlastsTheLagOfANodeThatRaisesItsMinIndex` and `TestNativeLocalReadOutlastsALongLagBehindEtcdWrites`.
