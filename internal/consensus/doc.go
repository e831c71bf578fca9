// Package consensus drives Raft on one voter: ticks, messages, persistence,
// elections, voter changes and recovery.
//
// It promises:
//
//   - A proposal succeeds only after a quorum has synced it and this node has
//     applied it with the term in which it was proposed.
//   - No vote, vote request or acknowledgement leaves before the state that it
//     depends on is synced and recorded in the marker.
//   - A voter whose disk may be older than what it acknowledged is unverified:
//     it does not vote, campaign or acknowledge outside a joint recovery.
//   - The event loop never waits for a disk or a socket.
//
// One goroutine, the loop, owns all protocol state. At any time either a replica
// (a raft.RawNode with a log writer and an applier) or a catch-up (the feed)
// writes to the log and the store, never both. docs/recovery.md describes the
// fault model, and models/recovery.pml checks the recovery rules.
package consensus
