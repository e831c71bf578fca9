// Package comparison compares the full replicas continuously, so that wrong data with valid checksums does not last.
//
// The leader divides the user keys and the system keys into ranges, and runs one check for each in every pass.
// A check has one stream to each voter and follower. It logs nothing, and leaves take no part.
//
//	leader -> replica  messageRange     the range
//	replica -> leader  messagePrepared  the lowest Raft index at which it can hash the range
//	leader -> replica  messageTarget    an applied position, at or after every such index
//	replica -> leader  messageHash      the hash at that position
//	leader -> replica  messageVerdict   the hash of a majority of the voters, or that there is none
//
// A replica for which Store.CheckCompared fails runs a first pass by itself, with the voters and without pauses.
//
// Promises:
//   - A store is marked as corrupt only if a majority of the voters, and at least two replicas, have
//     reported one other hash for the same range and the same committed entry.
//   - A replica that fails or is late at any step abstains, and never counts as different.
//
// journal/continuous-comparison.md has the alternatives.
//
// A pass runs once an hour from cluster version 3, in ranges of about 32 MiB. A sole voter overrules a follower only if
// more than half of the answering nodes agree with it. A node misses a check if the leader cannot dial it within 3 s,
// or if it needs more than 10 s to reach the index and hash the range.
package comparison
