# Concurrent large puts take a leaf beyond its memory limit
Area: clients

**Found by** an independent model tester. With 16 concurrent etcd puts of 3 MB, a leaf with a `memory_bytes` of 100 MB used about 160 MB. With puts of 8 MB it used 323 MB.

**Cause.** `receive_bytes` counts a request only until it is decoded. The leaf then holds the decoded and the forwarded copy until the leader answers,
and only the forwarder's 256 MiB of pending requests bound that.

**Two limits failed.** Each ran that case three times.

| Attempt | Peak RSS | Why it was rejected |
|---|---|---|
| Refuse a decoded request while 8 MiB of others are in progress | 92 to 101 MB | Only 4 or 5 of the 48 puts succeeded, where all do without it. |
| Let two calls at a time receive their request and run | 88 to 94 MB | gRPC reveals the size of a request only once it has received all of it. So reads and small writes wait too, also for an upload on a slow link or an offline leaf. Puts of 8 MB still took 147 MB. |

Pausing the socket of a large request was not built, because it would also stop the lease renewals of that connection.

**Fix.** gRPC's own stream has methods that read a message's header and then its content, although its public API hides them. On a leaf, a put or transaction above 32 KiB
now waits after its header, until its length fits a budget of 1/32 of `memory_bytes`. A larger one takes the whole budget. A waiting call holds only its flow control window, which is now 64 KiB there.

| Sixteen clients, on a leaf that starts at 38 MB | Peak RSS | Puts that succeeded |
|---|---|---|
| 3.1 MB | 83 MB | 48 of 48 |
| 8 MB, each message read at once | 95 and 108 MB | 72 of 72 |
| 8 MB, read in parts of 512 KiB, so that gRPC's pool keeps no copy | 96, 96 and 99 MB | 96 of 96 |

So the largest puts leave no margin. They also take turns for the whole round trip to the leader and back through the feed.

**Failed puts.** In the first run with 8 MB, 23 of 160 puts lost their connection, and none of those applied. A leaf's `receive_bytes` fits two such requests,
and an etcd connection beyond it [is closed](../docs/configuration.md#shared-limits).
