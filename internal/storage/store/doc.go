// Package store holds a node's applied state: an ordered user key space with
// recent history, a system key space, the member list and the position. It
// knows nothing of leases or request IDs.
//
// Promises:
//   - Each batch becomes visible atomically, and the position never decreases.
//   - The log makes entries durable. Open recovers every entry that the log
//     records as committed, and the store compacts the log only where it can.
//   - A snapshot is installed atomically, across crashes too. The old log stays
//     readable as history, and a reader is told of every range that is missing.
//   - A voter's store deletes no entry above the cluster's retention floor.
//   - Damaged data is never returned. It fails Open, or latches Err.
//
// The caller syncs an entry in the log before applying it, and closes the store
// before the log.
//
// # Files
//
// A value is written once, to the log, and the index points at it there. It is copied only if it is still live when its
// log segment expires. A file of another format version is refused, and is not treated as damage.
//
//   - CHECKPOINT (indexstore/checkpoint.go): Position, member list, held prefixes, the log range to replay, and the
//     lists of key and value files. Replacing it commits a checkpoint.
//   - IMPORT (import.go): Progress and files of a snapshot being received. A flag in it commits the install, which the
//     next start finishes if need be.
//   - <number>.data (datafile/directory.go, datafile/change.go, datafile/frame_trailer.go): An immutable file of about
//     64 MiB or less. A key file holds keys, metadata and value locations; a value file holds 8 KiB blocks of values.
//     One that no manifest lists is removed.
//   - UNCONFIRMED (unconfirmed.go): The entries that were above the commit index at an install, until the history has
//     their range.
//   - RETENTION (interim_retention.go): The size of a voter's log before the cluster has a floor.
//   - RESERVE (disk_space.go): Space that the node gives up when its disk is full.
//
// # History window
//
//   - A scan or a state hash in progress extends the window up to four times. Separate requests for pages do not.
//   - The window covers at most the retained log, and can shrink to half of it less one segment. With a retention of 2
//     MiB, that is nothing.
//   - After a restart it begins at the last checkpoint, and after a snapshot install at the snapshot.
//
// # Retention
//
// Above the cluster's floor a voter deletes nothing. Any other node removes its oldest segments once the log exceeds
// the smaller of these limits. History segments count, and go first, with no cleaning.
//
//   - the setting retention_bytes;
//   - the size that leaves the free reserve: a tenth of the disk, or 32 GiB if that is less, and at least three times
//     the working space. On a disk that others have filled, the log still gets a quarter of the space available to it.
//     The rest of a snapshot that the node is receiving counts as used space, if the snapshot then fits.
//
// If replica/log and replica/state are on different file systems, retention measures that of the log. Each then has its
// own working space, and the node counts as full if either lacks it.
//
// A snapshot in transfer holds the log that it needs, also for a while after a disconnect or a restart of the sender. A
// hold can add the retention or twice the snapshot's size, whichever is more, but uses at most half of the free
// reserve. A transfer that needs more fails with an explicit error.
//
// Cleaning frees segments only after it has copied their live values, so one pass covers at most a quarter of the free
// space. If the log takes half of the free reserve while it waits for cleaning, the node logs a warning, and a leader
// limits writes to 8 MiB/s until cleaning catches up. Another replica's disk slows writes only if a quorum needs it:
// give the other replicas at least as much space and speed. A node that receives the log through the feed pauses, for
// up to 10 s at a time, while it lacks its working space and cleaning is freeing old log. A voter that follows the
// leader through Raft drops appends in that state, and the leader sends them again. It delays uncommitted entries for
// only half an election timeout at a time.
//
// # Background work
//
//   - Checkpoint (after about 250,000 writes of 1 KB plus one per eight keys, and after cleaning): writes every key
//     with the location of its value, compressed to roughly 35 bytes per key. A restart loads it and replays the log
//     since.
//   - Cleaning (before segments expire, an eighth to a half of the log at a time): copies their live values to value
//     files, and rewrites value files that are less than half live, at most 2 GiB of values per round.
//   - Scrub (from the start, with an hour between passes, at 16 MiB/s): verifies the checksums of the data files, the
//     history segments and the applied log.
//
// # Snapshots
//
//   - An interrupted transfer resumes. A crash of the receiver repeats at most 10 s, 64 MiB or about 1/64 of the
//     snapshot (2 MiB if that is more).
//   - Values that the receiver already holds are not sent. It copies them locally, and exits with status 7 if their
//     hash differs from the sender's. It also exits if the snapshot lacks one of its string request IDs that has not
//     expired. At cluster version 1, every ID is stored as a string.
//   - The old state stays readable during the transfer. The install takes about as long as a restart, and the node
//     reports that it is not ready meanwhile. A read waits for it until its own deadline, and fails as unavailable once
//     the install has run for 2 s.
//   - The install is atomic across crashes, and never lowers the node's index.
//
// # Full disks
//
// A node's working space is one checkpoint plus 1/32 of the space available to it, from 8 MiB to 8 GiB. The leader
// refuses puts and appends, new locks included, unless they leave that much free on a majority of voters. Deletes,
// leases, member changes, reads and backups go on.
//
// Near that point a node rewrites every value file that is less than 90% live, and reads at past indexes reach back
// only briefly. So deletes free their space within seconds, and writes resume by themselves. A voter's log above the
// floor is freed only by a lower retention. A voter that cannot append the entry with the new floor takes it from the
// other voters. Segments and value files have at most 1/128 of the space.
//
// If another program fills the disk, the node deletes its file RESERVE, and uses that space to clean its log. The same
// happens when a disk quota is exceeded, and the node then stays within the size that it had reached for an hour, or
// until it restarts. A voter keeps the file until a delete or a lower retention gives it something to free, and
// allocates it again after each round of cleaning. Appends may use only the part beyond one segment and one checkpoint.
// That part is for elections, deletes, member changes and the floor. Use ext4 or XFS. Where there is no fallocate, the
// node writes the whole file. On a file system with snapshots, deleting it may free nothing. A log on its own file
// system has a second RESERVE there. The live values that only this log holds also count against the state's disk. Once
// they take about half of the room there, cleaning processes the older half of the remaining log early, and the history
// window covers only the newer half. While that disk lacks its working space, cleaning waits if the values that are due
// need over half of the free space, so the log can exceed its retention.
//
// A leaf in the state disk_full asks a voter for the size of its keys every 30 s. Once they fit with a quarter to
// spare, besides the working space, it discards its data and takes a snapshot. It refuses reads during that download,
// and loses its local history. Until then it serves its old keys.
//
// # Damage
//
//   - If a manifest or key file is damaged, a listed file is missing or has the wrong size, or the log does not cover
//     the checkpoint, the start fails with "store is corrupt".
//   - If a value is damaged, the read or the scrub that meets it stops the store with "store is corrupt". The value is
//     never returned.
//   - If a history segment is damaged or missing, the node logs a warning, moves that segment's intact entries to new
//     files, and copies the rest from a peer. It keeps serving.
//   - If a history segment fails with an I/O error, the read fails. If the error lasts for 2 s while the disk works,
//     the segment becomes a gap, but its file stays until its entries are copied from a peer or from that file. Until
//     then readers of the range wait or move, the node sends no events for a backup, and wait and the removal of a
//     voter count it as incomplete; delete the file to give them up. "restore --from-node" stops instead, and names the
//     file.
//   - If a read fails with an I/O error, the store stops. If the file is still unreadable a second later, while its
//     directory can write, sync and read a new file, the node treats it as damaged.
//   - If the disk fills during a checkpoint or cleaning, the partial file and the reserve file are removed. If that is
//     not enough, an error is logged, and the work is retried every 5 s.
//   - If a write or sync fails while a snapshot is received, the transfer fails, and resumes from its last synced
//     chunk.
//   - After any other failed read, write or sync, or a failure to commit a checkpoint or an install, the store stops
//     with that error.
//
// A voter or follower with a damaged or incomplete replica changes no file, and takes no part in Raft, until the voters
// have a leader or a majority plus one of them answers with data. Its log and its /status say so. A node then repairs
// itself in place (journal/repair-in-place.md): it starts empty and installs a snapshot from a peer. The committed
// entries of its old log become its history, except those that a recovery has lost, and those of a leaf whose prefixes
// have changed. If the peer has another history at the end of that log, the node keeps none. It copies the damaged
// ranges from its peers.
//
// The old state stays in replica/state/former/ until the install. If the snapshot does not fit, the node deletes that
// state, and then the oldest log segments until it fits. A voter first waits for a leader, because until then its files
// may be the last copy of some writes. Unless another voter holds the whole log above a settled floor, it deletes only
// the log beyond retention_bytes, and then reports disk_full.
//
// The index holds the checksum of each value's block, so a valid block that a fault has put at the wrong offset or in
// the wrong file is damage too. A checkpoint of protocol version 1 lacks these checksums. A start from one therefore
// verifies every value file and log entry that holds a live value, and computes them. It cannot detect a whole value
// file that was misplaced before that start.
//
// A voter or follower with such value files therefore compares all its data with the voters at once, with no pauses.
// Until a majority matches, it refuses reads, snapshots and backups, and as the leader every write except lease
// renewals. That needs a majority of the voters at this release. A leaf and a sole voter serve without the comparison.
// If no majority can ever match, erase the node. To accept its data instead, stop it and delete the file
// replica/uncompared.
//
// The scrub reads through the page cache, so it finds damage on the device only after the page has been evicted.
package store
