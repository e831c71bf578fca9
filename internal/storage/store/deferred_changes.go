package store

import (
	"bytes"

	"github.com/delvane/peerlog/internal/format/record"
)

// maxDeferredBytes bounds the memory of deferredChanges. Beyond it a key can appear in the snapshot once more.
const maxDeferredBytes = 64 << 20

// changeKey identifies a key of either space.
type changeKey struct {
	key      string
	isSystem bool
}

func newChangeKey(change *record.Change) changeKey {
	return changeKey{key: string(change.Key), isSystem: change.Kind.IsSystem()}
}

// deferredChanges keeps the last change of each key of a log tail, until it is full or the snapshot ends.
// While it drains, the export reads no log, so the changes of one key stay in order.
type deferredChanges struct {
	changes    []record.Change
	positions  map[changeKey]int // in changes; nil while it drains
	totalBytes int
	maxBytes   int
}

// KeepLastChanges leaves the changes that a later one replaces out of the snapshot. The chunks then lag behind their
// progress, so the stream cannot be resumed. That suits a backup, but not a peer's catch-up.
func (e *Export) KeepLastChanges() { e.deferred = &deferredChanges{maxBytes: maxDeferredBytes} }

func getDeferredBytes(change *record.Change) int {
	const overheadBytes = 192 // of the change and its entry in the map
	return 2*len(change.Key) + len(change.Value) + overheadBytes
}

func (d *deferredChanges) isEmpty() bool { return d == nil || len(d.changes) == 0 }

// mustDrain reports whether drainTo must precede the next add.
func (d *deferredChanges) mustDrain() bool {
	return !d.isEmpty() && (d.positions == nil || d.totalBytes >= d.maxBytes)
}

// add copies change, whose key and value alias a whole entry.
func (d *deferredChanges) add(change record.Change) {
	change.Key, change.Value = bytes.Clone(change.Key), bytes.Clone(change.Value)
	d.totalBytes += getDeferredBytes(&change)
	key := newChangeKey(&change)
	if position, isDeferred := d.positions[key]; isDeferred {
		d.totalBytes -= getDeferredBytes(&d.changes[position])
		d.changes[position] = change
		return
	}
	if d.positions == nil {
		d.positions = map[changeKey]int{}
	}
	d.positions[key] = len(d.changes)
	d.changes = append(d.changes, change)
}

// drainTo moves changes to builder until that is full.
func (d *deferredChanges) drainTo(builder *chunkBuilder) {
	for d.positions = nil; !d.isEmpty() && !builder.isFull(); d.changes = d.changes[1:] {
		builder.add(d.changes[0], uint32(len(d.changes[0].Value)))
	}
	if d.isEmpty() {
		*d = deferredChanges{maxBytes: d.maxBytes}
	}
}
