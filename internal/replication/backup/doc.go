// Package backup streams a consistent copy of the whole store into a file, and
// builds the storage of a new cluster from such a file or from a surviving node.
//
// Promises:
//   - A backup is the state at exactly one log index, and is taken while writes continue.
//   - Its events end at that index, and its summary lists the log indexes that they cover.
//   - A truncated or damaged file is rejected, and nothing is restored from it.
//   - A restored cluster's log index is above every index of the old history.
//
// # File format
//
// Integers are little-endian. This release writes version 3, whose version byte has bit 7 set if the events section is
// omitted, and bit 6 if there is a tail section. It also reads version 2, which has both sections, and version 1, which
// has no events section.
//
//	peerlog backup --config admin/client.toml monday.backup
//	peerlog backup --verify monday.backup
//
// The tail holds the entries that a stopped node had not recorded as committed, which may be acknowledged writes.
//
// # Keys and leases in a restore
//
// A key with no lease keeps its version and indexes. A key with a lease is put again with new indexes, in the old
// order, so no earlier token or guard holds. If the leased keys have more than 16 MiB, that takes several consecutive
// log indexes. A lease ends at once if the cluster chose its ID and it has a key NAME/LEASE, because the old cluster
// may have passed that lock on. The others cannot be renewed, because they may lack keys from after the backup. The
// first renewal ends such a lease.
package backup
