// Package outbox keeps the writes that a leaf's callers have queued, and uploads them when the leaf is online.
//
// Promises:
//   - A write is synced before its caller is answered.
//   - A write leaves the disk only after the cluster has applied it, or after a caller has dismissed its rejection.
//   - Once a leader has signed a result at cluster version 4, only a voter's signature resolves a write.
//   - Writes are uploaded in the order of their positions. A refusal is synced before any later upload.
//   - An outbox with no pending write sends nothing, and writes nothing once it has saved its progress.
//
// The files are outside the replica, so no repair, snapshot or succession touches them. See journal/outbox.md.
//
// An old copy of the leaf's disk makes no write apply twice. If the leaf has since uploaded from more than 64 starts,
// the copy's old writes are rejected as unknown. So are its new ones, if the truck is offline and its clock is behind
// those uploads. A write that had applied before a succession or a restore lost it is not uploaded again. It is
// rejected as unknown if it is of the last 32 epochs, and its content is listed if it is among the last 4 MiB.
//
// The writes of a damaged, unreadable or missing file are rejected as unknown, and what is left of it is kept as
// *.damaged. So are those of a segment that is added after later writes were resolved, which is kept as *.foreign.
// The outbox leaves 64 MiB of the disk free.
package outbox
