# A timed-out write overwrote the next write of its client
Area: writes

**Found by** an independent model tester, whose network delayed a put beyond its timeout and beyond the next put.

**Cause.** The leader did not know that the client had abandoned the first write. Only [an `Order`](bug-reordered-writes.md) told it, or by
chance the first pending sequence of a session, which a write with a request ID does not have.

**Fix.** Each attempt carries its client's fence: a random ID and an epoch. The client raises the epoch before it reports an unknown outcome.
The leader logs the highest epoch for an hour, and refuses an attempt with a lower one. The client resends such an attempt only if its caller still waits.
A node is such a client for the etcd writes that it forwards. Each `peerlog` command is a new client, so all commands of a key share one
fence, and a command with an unknown outcome leaves the epoch in a file for the next.

A second tester found that a node answered a timed-out etcd write up to 50 ms before its forwarder abandoned it, and meanwhile resent it with the
current epoch. The node now raises the fence before it answers, and sends no write whose context has ended (`TestCancelledWriteIsNotResentWithTheRaisedFence`).

Later fixes cover [the next call of the same connection](bug-fence-handler-race.md) and [renewals](bug-late-revocation.md).

| Rejected | Reason |
|---|---|
| Resend the abandoned write until it has an outcome | It applies a write that its caller has cancelled, and delays the next one. |
| Store a refusal under its request ID | The caller's retry with that ID must apply. |
| One epoch for each key | Under overload, the processes of one key would keep refusing each other's writes. |

**Limits.** Nothing orders two independent clients, so a command that SIGKILL or SIGHUP ends, or runs on another machine, passes on no epoch.
An etcd request has no client identity, so it [can still apply after one through another node](bug-late-etcd-calls.md). Cluster version 1 ignores the fence.

**Cost.** Protocol version 2 has a new request field of 11 to 17 bytes, and a new system key with the quota `write_fences`. The leader does one lookup
whenever the next write is from another client. For an hour after a command's unknown outcome, a command of that key with no such file takes one more round trip.

On real processes, a proxy delivered one command's put after the next command's. That overwrote the key in 3 of 3 runs before the fix, and in none after it.

**Tests.** `TestTimedOutWriteCannotOverwriteTheNextWriteOfItsClient` and `TestSharedFenceCoversTheNextClientAndRefusesNoLiveWrite` in the simulation,
and `internal/state/kv/fence_test.go`.
