// Package client is the Go client of peerlog, a replicated log and key-value
// store whose nodes are addressed by public key.
//
// A Client finds the leader, follows it through elections, and reconnects when
// either side changes its address. Callers see none of that. It promises:
//
//   - A write applies at most once, however often the client retries it.
//   - The error of a write matches exactly one of [ErrNotApplied] and [ErrUnknownOutcome].
//   - A write with an unknown outcome applies before the Client's later writes, or never.
//   - A request that no node can serve fails after [Config.RetryTimeout].
//   - Reads are linearizable unless given [Local]. A local read may lag, but
//     never reflects less than an earlier result or watch event of the same Client.
//     A Client of a leaf keeps its local reads and watches there. [AllowOlder] reads a leaf that is behind.
//   - A watch delivers every event once and in order, or ends with an error.
//
// The log index numbers the writes of a cluster. Every result reports the index
// that it reflects, and every key the index of its last change.
//
// docs/application.md is the guide. The sections below have the rarer cases.
//
// # Errors
//
// An error also matches its cause, such as ErrCompareFailed, ErrKeyNotFound, ErrUnavailable, ErrPermissionDenied,
// ErrCompacted, ErrClosed or the error of its context. The last two never match ErrUnavailable. Once an attempt is
// unknown, a later refusal is reported as unknown too, unless the cluster has recorded it for every attempt, as it does
// for a missing lease. The cause is then ErrUnavailable or ErrRequestIDExpired, and only the message has the refusal.
// So test the outcome before you repeat a write after one of those two.
//
// ErrPermissionDenied is the cluster's verdict. A node denies a request only after a quorum has confirmed that its
// member list is current, so a node that is offline refuses with ErrUnavailable instead. A refused connection counts if
// it reports the key's removal, or if most voters refuse.
//
// The client does not resend a write after three quarters of its request ID's window, as after a suspend. The error is
// then ErrUnknownOutcome with ErrRequestIDExpired.
//
// # Slow links and overload
//
//   - If a node with an outdated member list refuses the key or a grant, the client tries the other nodes. If none is
//     usable, the error is ErrUnavailable, and watches and leases go on.
//   - If no node is reachable, or no leader is elected, requests fail 5 s after their first failure, or after the
//     client's last successful write if they have waited behind it.
//   - If the leader's CPU or link is overloaded, the client limits its writes in flight by their delay, and reads and
//     renewals pass the others. If that backlog keeps growing for 0.8 s and for a quarter of a write's timeout, that
//     write fails with ErrOverloaded before it is sent, unless it can be sent within about a 50th of its timeout. A
//     write with no deadline waits, and fails only if the leader refuses all for 5 s.
//   - If the client's own link carries less than 2 Mbit/s, a write fails early only if the backlog would outlast its
//     deadline.
//   - If a node or the link is slow but alive, the request waits until its context ends. Any progress of a transfer
//     counts.
//   - If 256 MiB of requests are pending, blocking calls wait. TxnAsync fails with ErrOverloaded. Lease renewals pass.
//
// # Watches
//
//   - If the node installs a snapshot, or is still copying the range, the watch waits, or moves to another node.
//   - If neither the node nor a reachable voter has the next index, the error is ErrCompacted, whose OldestIndex is the
//     next available index. A voter that is down delays it by 5 s, or by 1 s if it has just missed such a search.
//   - If the watch includes appended events, a voter is down, and the cluster has no retention floor yet, the error is
//     ErrUnavailable, whose OldestIndex is the next index that a running node has.
//   - If the node lacks that index, and neither the leader nor a majority of the voters is reachable, the error is
//     ErrUnavailable, whose OldestIndex is the node's next index.
//   - If a voter has it, but node_only binds the watch to a node that lacks it, the error is ErrUnavailable, whose
//     OldestIndex is the node's next index. If the missing range has no event for the watch, it continues.
//   - If every voter has lost the next index before it expired, the error is ErrUnavailable with an OldestIndex too.
//   - If the start is beyond the cluster's next index, the error is ErrFutureIndex. While the node cannot reach a
//     quorum to tell, the watch yields nothing.
//   - If the node is cut off or lags, and the watch cannot move, it continues. With WithProgress, its empty batches
//     have IsStale within about 3 s. They also have IsOffline, unless the node is a voter that has a leader.
//   - If the events are from before a restore, only a watch with OnlyAppended can read them.
//   - If a previous value has left the history window, Previous is nil and IsPreviousUnavailable is set.
//   - If a transaction's events exceed 4 MiB, Watch receives them in parts. WatchBatches joins up to 256 MiB and then
//     fails with ErrTooLarge, unless it has WithPartialBatches.
//
// # Leases and locks
//
// NewLease renews after each third of the TTL. Done closes at 90% of the TTL, counted from when the last successful
// renewal was sent, so before the cluster can expire the lease. A suspend counts. So does a forward step of the wall
// clock, because the pause of a virtual machine looks the same, and a step of about the TTL therefore ends a healthy
// lease. A TTL below 1 s is raised to 1 s; 5 s or more outlasts a failover. GetRemainingTime returns the time until
// Done closes if no further renewal succeeds.
//
//   - If the lock's key is deleted, Done closes within a round trip while the client is connected, and Err is
//     ErrLockLost.
//   - If another process resumes the lease and asks for the lock, the first process loses the lock. The second joins
//     the end of the queue with a new token.
//   - If a wait fails with ErrNotApplied, the lease is not in the queue. To know that by the deadline, a waiter leaves
//     up to three round trips or 200 ms before it, whichever is longer, and never more than a quarter of its timeout
//     early.
//   - If a wait fails with ErrUnknownOutcome, the lease may still be in the queue. The client withdraws it in the
//     background.
//   - If Unlock or Revoke is called, Done closes before the request is sent. Only the result of the call confirms the
//     release.
//   - If Unlock or Revoke gets a context that has already ended, it still releases, and waits for at most 2 s.
//   - If Unlock or Revoke fails with ErrUnknownOutcome, Err is ErrReleasePending. The client repeats the release until
//     it succeeds or Close is called.
//
// A key with no lease under a lock's name makes Lock fail with ErrInvalidArgument. A held lock uses one watch and a
// waiter two. A waiter that is refused a watch polls, at least once a second.
//
// # Job queues
//
// Claim skips a job whose claimed key would exceed 4 KiB, or whose key and value exceed the 6 MiB of a write's result.
// If no other job is left, the error is ErrTooLarge. A put of the claimed key with another lease moves the claim to
// that lease. To withdraw a put of the job's key, so that the claimed job can return, delete that key under the claim's
// guard. Any other delete cancels both jobs.
//
//   - Without Wait or MaxWait, an empty queue is ErrKeyNotFound. A waiting claim uses one watch and sends no request.
//     Each node wakes one of its waiters for each job, and another if the job is still there after 1 s.
//   - Claim.Attempt counts every claim of the job, however it has ended. A put of the job's key starts a new job.
//   - With MaxAttempts(5, "dead/"), a claim that finds jobs/7 after its fifth attempt moves it to dead/7, and takes the
//     next job. If dead/7 exists, the key gets a dot and a number. To run the job again, move it back.
//   - After Retry, the job returns after the delay. Meanwhile it stays in the claimed key, so the guard still holds and
//     Complete cancels the retry.
//   - After PutDelayed, the job enters the queue after the delay. Meanwhile it is in peerlog-delayed/jobs/7, which
//     needs read and write grants too. Delete that key to cancel the job, or revoke its lease to run it now. A put of
//     jobs/7 meanwhile replaces it, and an undo of that put queues it at once. Like a put, PutDelayed replaces a job
//     with that key that a worker has claimed.
//
// A delay is a lease that nobody renews, so it is at least 1 s, never ends early, and counts toward the member's share
// of the leases. It outlasts the removal of that member and a restore. A succession starts it again.
package client
