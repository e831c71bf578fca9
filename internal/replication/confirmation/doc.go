// Package confirmation decides whether a replica that an earlier release has written belongs to this cluster.
//
// Such files name no owner, and two clusters can have the same keys, terms and indexes. Only their content differs:
// each entry with data has a random start ID or the leader's clock in nanoseconds. So one rule covers every part:
//
//	the log, with its term and vote   continues the history of a majority of the voters (Confirmer)
//	the state                         is a position in that log (CheckState)
//
// Until both hold, the voter takes no part in Raft, serves no data and labels no file. Every R6 quorum has a majority
// of voters with data, so the rule delays no election that they could have held. See journal/part-identity.md.
package confirmation
