# etcd watches of the npm package and of clientv3 went silent
Area: clients

**Found by** an independent model tester, with one `member update` and with one broken connection.

| How it showed | Cause | Fix |
|---|---|---|
| After a leaf lost one prefix, an npm client's other watches got no events. clientv3 deadlocked on about 1 of 2,000 streams. | To end one watch, the node failed the stream, so that the client would see the refusal of its resumption. `etcd3` creates nothing after a refusal, and clientv3 can deadlock on two. | Only that watch is cancelled. A Node.js client's stream is restarted after any refusal. |
| An npm watch skipped its replay if the connection broke early. etcd does that too. | `etcd3` resumes after the revision of the `created` response, which was the current one. | A Node.js client gets the revision before its start there. |

**Cost.** clientv3 reports a lost grant as `ErrCompacted`, with the cause in `CancelReason`, because it discards every other error of one
watch. Two responses depend on the `user-agent`, since other clients may rely on etcd's.

**Tests.** `TestLostPrefixEndsOnlyItsEtcdWatch` in the simulation, and `TestWatchStreamOfNodeClient` in `internal/server/etcdapi`.
