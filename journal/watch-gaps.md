# Only the log search concludes that a watch is compacted
Area: clients

**Problem.** A node answered "compacted" for any range that its own log lacked. A consumer takes that for a fact about the cluster, and skips the range.
A model tester filled the disk of an erased voter before it had copied the older log. A watch that was bound to that voter reported the log as compacted,
although both other voters had it. The same held for each etcd watch on a follower or leaf with a shorter retention.

A second silent omission was in the manual only. With `history_changes = 4`, an etcd watch delivered events without `prev_kv` and without any `Compact`. etcd 3.4.16 returned the values.

**Rule.** A node's refusal means "this node lacks it". Only `rpc.logSearch`, which asks the voters, turns refusals into "compacted".

| Receiver | At a gap of its node |
|---|---|
| A Go watch that may move | It moves to a voter, as before. |
| A Go watch with `node_only` | It searches the range up to its first event. If there is one, or no voter answers, the error is `ErrUnavailable` with the node's oldest index. If there is none, the watch continues. |
| An etcd watch | The node runs a watch of its forwarder for that range, and then continues locally. Offline, the stream ends with `Unavailable`. |
| An etcd watch with `prev_kv`, at a missing previous value | It is cancelled as compacted, at the first revision whose previous values remain. |

**Options for the etcd watch.**

| Option | Verdict |
|---|---|
| Answer `Unavailable` at every gap | A client with one endpoint, as on a truck, would retry for ever. |
| Restart the local watch after the fetched range, in the service | It must hide the second confirmation, and guess the cursor from the last response. |
| Fetch the range inside the watcher's replay | Chosen. The cursor is exact, and each response passes the grant check and counts toward the watch memory. |

The watch is confirmed before the range is fetched. A stream answers its create requests in order, so a watch that waited for an offline search would block the later ones.
The fetch always asks for partial responses, because a voter's limit for one log index is 120 MiB and a leaf's is 6 MB. Four slots bound the stream windows of 2 MiB.

**A wrong guess.** The first search for a bound watch ended when a voter confirmed the start. But a running watch meets a gap some way after its last reported index.
In the scenario `succession`, every node had the start and none had the gap, so the watch failed as unavailable for ever.

**Cost.** A real compaction is reported only after every voter has refused, or 5 s after one that is down.

**Tests.** `etcd_watch_gap_test.go` in the simulation, of which three tests fail without the change, `bound_watch_test.go` and `gap_source_test.go`.
