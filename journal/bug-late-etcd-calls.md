# A timed-out etcd call applies after its client's next call through another node

**Open.** The cases are `late_etcd_put` and `late_etcd_unlock`.

**Found by** an independent model tester, whose follower's network stalled for 1 s while the client went on through a voter.

| How it shows | Cause |
|---|---|
| A timed-out put overwrites the next one. | Each node has its own [fence](bug-late-write.md). An etcd request names no client, so the leader cannot tell the two puts from those of two clients, and both of those must apply. |
| A timed-out `Unlock` frees the next hold, and a timed-out `Lock` takes a released lock. | [Both](bug-late-unlock.md) [calls](bug-late-join.md) go on while they look alive. JSON has no deadline, and the stall also held the end of the connection. |

**No fix was built.** For the node, such a call is the same as a live one on a slow link, whose client took the lock through a node that is ahead.
Refusing it would fail ordinary calls of a client with several endpoints. A fence for each certificate would not cover callers without TLS, and
the second node cannot know that a call to the first has timed out.

**What is covered.** A compare on the mod revision protects a put. A gRPC deadline ends a lock call on its node, whatever the network holds back.
