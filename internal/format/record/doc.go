// Package record defines the batch: the effects of some requests, as evaluated
// by the leader. One batch is the payload of one Raft entry, and the same bytes
// go to disk, to the voters and down the feed.
//
// The metadata is uncompressed and has one checksum, so a replica can apply a batch from it alone. The values are in
// blocks of about 16 KiB, each with its own checksum, and compressed if that saves 1/16, so reading one value reads one
// block. The byte diagrams are in encode.go and block.go.
//
// The last change of a batch that advances the log index is the delete of a system key that never exists. That key
// holds the writer of each log index and the leader's wall time; attribution.go has its layout. It takes about 24
// bytes, and 3 to 6 more for each write whose writer differs from the previous one's. Its empty spans mark the changes
// of claims and cursors (annotation.go). A member change is logged as events with an empty topic.
package record
