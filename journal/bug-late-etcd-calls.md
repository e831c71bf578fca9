# A timed-out etcd call applies after its client's next call through another node
Area: clients

**Open.** The cases are `late_etcd_put`, `late_json_put`, `late_etcd_unlock` and `late_etcd_lock`.

**Found by** an independent model tester, whose follower's network stalled for 1 s while the client went on through a voter.

| How it shows | Cause |
|---|---|
| A timed-out put overwrites the next one. | Each node has its own [fence](bug-late-write.md). An etcd request names no client, so the leader cannot tell the two puts from those of two clients, and both of those must apply. |
| A timed-out `Unlock` frees the next hold, and a timed-out `Lock` takes a released lock. | [Both](bug-late-unlock.md) [calls](bug-late-join.md) go on while they look alive. JSON has no deadline, and the stall also held the end of the connection. |

**No node can fix it.** In each row, the nodes get the same messages in the same order in both executions, until the first call has applied.

| Case | The first call must not apply | It must apply, or ordinary calls fail |
|---|---|---|
| `late_json_put` | A client's put is delayed on one connection. The client times out, and puts on another. The first put arrives before the end of its connection. | Two clients each put once on their own connection. One is slow to send, and waits for its reply. |
| `late_etcd_put` | The same, with the first connection to a follower. | The same two clients, of which the slow one uses the follower. |
| `late_etcd_unlock` | A client's `Unlock` is delayed. It times out and locks again through a voter, and the first connection stays open. | A client repeats its `Lock` through a voter, and then unlocks through the follower. |

Those delays are before the first node. The last two cases delay the call after it, where a rule could only narrow the window:

| Rule | Why it was not built |
|---|---|
| The leader asks the follower whether the caller still waits | The answer can stall just as the put did. |
| Each write first collects the fences of all nodes | One sleeping laptop would stop every write. |
| An `Unlock` fails if the hold is newer than its node's state at the call's arrival | With no fault, a client that locked through a node that is ahead could not unlock. |
| A fence for each certificate | It covers no caller without TLS, and the second node cannot know that a call to the first has timed out. |

**What is covered.** A compare on the mod revision protects a put. A gRPC deadline ends a lock call on its node, whatever the network holds back.
