# Concurrent large puts take a leaf beyond its memory limit

**Found by** an independent model tester. With 16 concurrent etcd puts of 3 MB, a leaf with a `memory_bytes` of 100 MB used about 160 MB. With puts of 8 MB it used 323 MB.

**Cause.** `receive_bytes` counts a request only until it is decoded. The leaf then holds the decoded and the forwarded copy until the leader answers,
and only the forwarder's 256 MiB of pending requests bound that.

**Not fixed** (`large_puts_on_leaf`). Two limits were built, and each ran that case three times.

| Attempt | Peak RSS | Why it was rejected |
|---|---|---|
| Refuse a decoded request while 8 MiB of others are in progress | 92 to 101 MB | Only 4 or 5 of the 48 puts succeeded, where all do without it. |
| Let two calls at a time receive their request and run | 88 to 94 MB | gRPC reveals the size of a request only once it has received all of it. So reads and small writes wait too, also for an upload on a slow link or an offline leaf. Puts of 8 MB still took 147 MB. |

Pausing the socket of a large request was not built, because it would also stop the lease renewals of that connection.
A fix needs the length of a gRPC message before its content, so that only large writes wait.

**Failed puts.** In the run with 8 MB, 23 of 160 puts lost their connection, and none of those applied. A leaf's `receive_bytes` fits two such requests,
and an etcd connection beyond it [is closed](../docs/configuration.md#shared-limits).
