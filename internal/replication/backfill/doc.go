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
//   - A voter copies from a follower only what a majority of the voters lacks above the floor, and never drops an entry
//     for it. The leader is a source only if no other peer has the entries.
//   - A copy continues the requester's history: the terms and the log indexes agree at both ends.
//   - A voter never gives up a gap above the floor, and without a floor only one that every voter has denied having.
//   - Any other node gives up a gap only after a majority of the voters, one of them complete, has denied having it.
//
// See journal/backfill.md for the alternatives.
//
// # What each node copies
//
//   - Any node that returns copies each gap in its log, oldest entry first. A segment of that older log that is found
//     damaged becomes a gap too.
//   - A new or erased voter copies the log from before it joined, newest first, down to the retention floor. It pauses
//     while its disk is nearly full.
//   - A leaf whose prefixes have changed copies the whole range of its old log again, with the new prefixes.
//   - A follower or leaf that lost its older log to damage or a full disk copies the log since it joined, newest first,
//     up to half of its retention limit.
//   - A new or erased follower or leaf copies only the changes of its snapshot's log index, so that a watch can start
//     at the revision of its first read.
//
// A follower or a leaf asks its upstream, and then the voters. After a denial by a majority it asks again, at intervals
// that grow from 2 s to 10 minutes. If the entries before a gap were lost in a recovery, the node drops them. A read or
// a watch that reaches a gap waits for the copy, and after 5 s tries another node. It fails as compacted only once the
// node has given up the gap.
package backfill
