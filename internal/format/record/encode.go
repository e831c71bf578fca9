package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// Batch format, version 1. Fixed-width integers are little-endian; the other
// numbers are varints, and "bytes" is a varint length and the content.
//
//	batch:    version (1 byte) | metadata length (4 bytes) | metadata | CRC32C of all before it | block...
//	metadata: base log index | last log index | cluster time | member list (bytes, empty if unchanged)
//	          | block count | (stored length | decoded length)... | change count | change...
//	change:   kind (1 byte) | key (bytes), and then by kind
//	  put:           index delta | value length | ModIndex - CreateIndex | version | lease
//	  delete:        index delta
//	  event:         index delta | value length
//	  system put:    value length
//	  system delete: nothing
//
// The index delta is signed and relative to the previous ModIndex, or to the
// base log index. Values fill the blocks in order and never span two.
//
// Version 2 differs only in the member list, which is a membership.Delta or too large for protocol version 2:
//
//	member list: is delta (1 byte) | delta or list
const (
	formatVersion             = 1
	largeMembersFormatVersion = 2
	prefixBytes               = 5

	// MaxValueBytes bounds the sum of the value lengths in one batch, and so the
	// memory that decoding a highly compressed batch can allocate.
	MaxValueBytes = 256 << 20

	maxPooledBytes = 4 << 20
)

func (k Kind) hasValue() bool { return k == KindPut || k == KindEvent || k == KindSystemPut }

// encoder holds the scratch buffers of one Encode call.
type encoder struct {
	compression Compression
	metadata    []byte
	blocks      []byte
	blockTable  []byte
	blockCount  uint64
	pending     []byte // the values of the unfinished block
}

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// Encode returns the encoding of b in a new slice. Fields that a change's kind
// does not use are dropped. It panics if the values exceed MaxValueBytes.
func (b *Batch) Encode() []byte { return b.EncodeWith(CompressionS2) }

// EncodeWith is Encode with a choice of codec.
func (b *Batch) EncodeWith(compression Compression) []byte {
	e := encoderPool.Get().(*encoder)
	e.compression = compression
	e.encodeValues(b.Changes)
	e.encodeMetadata(b)
	data := bytes.Join([][]byte{e.metadata, e.blocks}, nil) // allocates without zeroing
	if cap(e.metadata)+cap(e.blocks) <= maxPooledBytes {
		encoderPool.Put(e)
	}
	return data
}

func (e *encoder) encodeValues(changes []Change) {
	e.blocks, e.blockTable, e.blockCount = e.blocks[:0], e.blockTable[:0], 0
	valueBytes := 0
	for index := range changes {
		change := &changes[index]
		if !change.Kind.hasValue() {
			continue
		}
		if valueBytes += len(change.Value); valueBytes > MaxValueBytes {
			panic(fmt.Sprintf("record: batch has more than %d value bytes", MaxValueBytes))
		}
		if len(change.Value) >= targetBlockBytes {
			e.flushPending()
			e.addBlock(change.Value)
		} else if e.pending = append(e.pending, change.Value...); len(e.pending) >= targetBlockBytes {
			e.flushPending()
		}
	}
	e.flushPending()
}

func (e *encoder) flushPending() {
	if len(e.pending) > 0 {
		e.addBlock(e.pending)
		e.pending = e.pending[:0]
	}
}

func (e *encoder) addBlock(content []byte) {
	start := len(e.blocks)
	e.blocks = e.compression.appendBlock(e.blocks, content)
	e.blockTable = wire.AppendUint(e.blockTable, uint64(len(e.blocks)-start))
	e.blockTable = wire.AppendUint(e.blockTable, uint64(len(content)))
	e.blockCount++
}

func (e *encoder) encodeMetadata(b *Batch) {
	buffer := e.metadata[:0]
	buffer = append(buffer, formatVersion, 0, 0, 0, 0)
	buffer = wire.AppendUint(buffer, b.BaseLogIndex)
	buffer = wire.AppendUint(buffer, b.LastLogIndex)
	buffer = wire.AppendInt(buffer, int64(b.ClusterTime))
	switch {
	case b.MemberDelta != nil:
		buffer[0] = largeMembersFormatVersion
		buffer = wire.AppendBytes(buffer, b.MemberDelta.Append(wire.AppendBool(nil, true)))
	case b.Members != nil && !b.Members.FitsVersion2():
		buffer[0] = largeMembersFormatVersion
		buffer = wire.AppendBytes(buffer, b.Members.Append(wire.AppendBool(nil, false)))
	default:
		buffer = membership.AppendOptionalList(buffer, b.Members)
	}
	buffer = append(wire.AppendUint(buffer, e.blockCount), e.blockTable...)
	buffer = wire.AppendUint(buffer, uint64(len(b.Changes)))
	previousIndex := b.BaseLogIndex
	for index := range b.Changes {
		change := &b.Changes[index]
		if change.Kind < KindPut || change.Kind > KindSystemDelete {
			panic(fmt.Sprintf("record: change %d has invalid kind %d", index, change.Kind))
		}
		buffer = wire.AppendBytes(append(buffer, byte(change.Kind)), change.Key)
		if !change.Kind.IsSystem() {
			buffer = wire.AppendInt(buffer, int64(change.ModIndex-previousIndex))
			previousIndex = change.ModIndex
		}
		if change.Kind.hasValue() {
			buffer = wire.AppendUint(buffer, uint64(len(change.Value)))
		}
		if change.Kind == KindPut {
			buffer = wire.AppendUint(buffer, change.ModIndex-change.CreateIndex)
			buffer = wire.AppendUint(buffer, change.Version)
			buffer = wire.AppendInt(buffer, change.Lease)
		}
	}
	binary.LittleEndian.PutUint32(buffer[1:], uint32(len(buffer)-prefixBytes))
	e.metadata = wire.AppendChecksum(buffer, 0)
}
