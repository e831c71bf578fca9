// Package etcdapi serves the etcd v3 API, as gRPC and as JSON, by translating it to
// the service's requests. It keeps no state of its own. The promises:
//
//   - A revision is a log index, and a serializable read is a local read.
//   - A condition that etcd also has gets etcd's status code and error string.
//   - A method that is not supported returns Unimplemented.
//   - Without TLS the listener accepts loopback connections only. With TLS every
//     caller proves a member's key and has that member's grants.
//
// docs/etcd.md has the errors and the differences from etcd.
//
// # Writes
//
// A follower or leaf replies once it has applied the write, so its writes are as slow as its feed. They wait for a
// snapshot too; the write fails with "etcdserver: request timed out" once the node has applied nothing for 3 to 6 s
// without an upstream, or for 2 minutes with one and no snapshot. The node stays readable. A node that stops waits 0.5
// s, and then fails the write with "etcdserver: server stopped". LeaseGrant and renewals do not wait for the feed.
//
// A voter that lags answers writes without waiting for its own disk, and passes reads of one key to another voter. Its
// other reads and its watches wait for it to catch up. If it is cut off before it has applied what it has answered, its
// serializable reads fail until it has caught up.
//
// The status details of "etcdserver: too many requests" name the limit, in a google.rpc.QuotaFailure. etcd's Go client
// discards details, so only a gRPC interceptor can read them.
//
// With etcd's require-leader metadata (clientv3.WithRequireLeader), a call fails at once on a node that has no leader,
// and a stream or lock wait ends after 1 s without one. A follower or leaf takes 3 s more to notice, and has a leader
// however far it lags. Its keep-alive streams end at the first renewal that reaches no leader.
//
// # Watches
//
// A node fetches a range that it lacks from the voters, and then continues with its own log. If it reaches no voter, or
// is still copying the next revision after 5 s, the stream ends with Unavailable, after which clientv3 resumes it. A
// lost grant cancels a watch as compacted, with the cause in the cancel reason, because clientv3 reports no other error
// for one watch. Once a slow watch is 4 MiB behind, its queue is released and it reads the log from disk.
//
// # Locks and elections
//
// lock(NAME) of the npm package etcd3 creates the key NAME itself, empty and with a lease. It fails with Aborted while
// the lock has a contender. The Lock service, the Go client and "peerlog lock" wait for such a holder, if their grants
// cover the key NAME. Otherwise they fail, and clientv3's Mutex fails with Aborted. Elections ignore that key, unless
// their grants do not cover it. Other libraries use other keys, such as etcd3gw's /locks/NAME. Before two libraries
// share a lock, check their keys, or call the Lock service from both.
//
// Observe reports every leader in order, and waits for a snapshot install as a watch does. If the node's log no longer
// reaches back far enough, it continues at the current leader.
//
// Calls with one lease count as retries of one caller, and share its position and token. Give each contender its own
// lease. A call that has failed never changes the value or position of a later one, and never frees a Mutex or Election
// of its lease. If the latest of several waiting calls withdraws their key, the others fail with Aborted, and can be
// repeated.
//
// A Lock or Campaign uses up its request-id when it is granted, so the retry of a failed call waits again. A repetition
// after the grant changes nothing and returns the first result, with the header request-id-replay, even if the lock has
// been released since. If the call names no lease, all its retries use one lease, and each that waits again restarts
// its 60 s.
//
// Unlock and Resign free the hold that their key has when the node serves the call, so one that is delayed on its way
// to the leader frees no later hold. That needs a node that sees the call end, so set a deadline or a request-id.
//
// The key of a Lock or Campaign that has failed depends on the error:
//
//   - An error that means "not applied": this call left no key in the queue.
//   - "etcdserver: server stopped", or a broken node: the key keeps its position. Repeat the call with the same lease
//     on another node, or revoke the lease.
//   - "etcdserver: request timed out", a client deadline or a cancellation: the node withdraws the key, and keeps
//     trying through an outage. It leaves a key that another call with that lease may hold, or whose put had an unknown
//     outcome, so repeat the call or revoke the lease.
//
// Without TLS, a lease that was granted through a voter or follower can be used through any other whose grants cover
// its keys. It survives the removal of the first node.
package etcdapi
