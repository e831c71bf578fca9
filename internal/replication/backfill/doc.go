// Package backfill copies the parts of the log that a snapshot has skipped.
//
// A Server offers the log of a voter or a follower. A Filler runs on every replica.
// It fills each gap from the old end, where readers wait. A voter then extends its
// log backward, newest first, until it has everything above the cluster's floor. Before the
// cluster has a floor, it stops once it has all that its peers have or its own retention allows.
//
// Promises:
//   - A node copies nothing until it is current, and a copy yields to other work:
//     its stream is paced, and each end works for at most half of the time.
//   - A source sends only what its current member list grants the requester.
//   - A voter copies only from voters. The leader is a source only if no other peer has the entries.
//   - A copy continues the requester's history: the terms and the log indexes agree at both ends.
//   - A voter never gives up a gap above the floor, and without a floor only one that every voter has denied having.
//   - Any other node gives up a gap only after a majority of the voters, one of them complete, has denied having it.
//
// See journal/backfill.md for the alternatives.
package backfill
