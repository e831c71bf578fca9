// Package consensus runs one voter. Package core holds the protocol; this package
// gives it a clock, sockets and a disk.
//
// It promises:
//
//   - A proposal succeeds only after a quorum has synced it and this node has
//     applied it with the term in which it was proposed.
//   - No vote, vote request or acknowledgement leaves before the state that it
//     depends on is synced and, on a verified voter, recorded in the marker.
//   - A voter that knows that it lost data never votes or acknowledges. One whose
//     disk may be old counts only toward a quorum that has a voter to spare.
//   - A step of the core.Machine never waits for a disk or a socket, so heartbeats depend on neither.
//
// Steps run one at a time, on the goroutine that has the event. At any time either the workers (a log
// writer and an applier) or a copy (the feed) write to the log and the store, never both.
// docs/consensus.md states the rules, and models/recovery checks them.
package consensus
