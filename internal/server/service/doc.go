// Package service is the one implementation of reads, writes, leases, locks and
// watches. Both front ends call it, and it enforces every limit and grant.
//
// A write's outcome is final only after its batch is committed with the term
// that it was proposed in. A linearizable read waits for a quorum-confirmed index.
//
// # Limits
//
// docs/configuration.md lists the shared limits that a user can reach. A result counts twice its keys and values, and
// 256 bytes for each key, until the client has taken it. A single value that is larger than a share is still returned,
// and takes the whole share. Members take turns for the slots of scans and replays.
//
// The sockets are the limit on open files, less an eighth or 512 for the storage, and at most one for each 96 KiB of
// memory_bytes. A leader that still cannot accept connections for 2 s hands over.
//
// The leader queues an expected wait of 250 ms for each connection: 32 MiB in all, and 16 MiB more for connections and
// members with few writes. Lease renewals, new sessions and member changes have their own queue. A session that keeps
// more than 1 KiB of results for retries has one write evaluated at a time once its member is beyond its share of
// those. An admin may always hold a hundredth of a quota, and what a removed member holds counts against nobody.
package service
