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

	// segmentBytes of values take zstd about 200 µs, which repays the start of a goroutine.
	segmentBytes = 64 << 10
	// maxSegmentWorkers compress about 1 GB/s with zstd.
	maxSegmentWorkers = 4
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
	// followsRawBlock means that the last block did not shrink.
	followsRawBlock bool
}

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// Encode returns the encoding of b in a new slice. Fields that a change's kind
// does not use are dropped. It panics if the values exceed MaxValueBytes.
func (b *Batch) Encode() []byte { return b.EncodeWith(CompressionS2) }

// EncodeWith is Encode with a choice of codec.
func (b *Batch) EncodeWith(compression Compression) []byte {
	e := acquireEncoder(compression)
	e.encodeSegments(b.Changes)
	e.encodeMetadata(b)
	data := bytes.Join([][]byte{e.metadata, e.blocks}, nil) // allocates without zeroing
	e.release()
	return data
}

func acquireEncoder(compression Compression) *encoder {
	e := encoderPool.Get().(*encoder)
	e.compression = compression
	return e
}

func (e *encoder) release() {
	if cap(e.metadata)+cap(e.blocks) <= maxPooledBytes {
		encoderPool.Put(e)
	}
}

// findSegmentBounds returns the indexes in changes at which a segment starts, and then len(changes).
// A segment ends with a block, once it has segmentBytes of values.
func findSegmentBounds(changes []Change) []int {
	bounds := make([]int, 1, 2)
	totalBytes, segmentStartBytes, blockBytes := 0, 0, 0
	for index := range changes {
		if !changes[index].Kind.hasValue() {
			continue
		}
		valueBytes := len(changes[index].Value)
		if totalBytes += valueBytes; totalBytes > MaxValueBytes {
			panic(fmt.Sprintf("record: batch has more than %d value bytes", MaxValueBytes))
		}
		if blockBytes += valueBytes; blockBytes < targetBlockBytes {
			continue
		}
		if blockBytes = 0; totalBytes-segmentStartBytes >= segmentBytes {
			bounds, segmentStartBytes = append(bounds, index+1), totalBytes
		}
	}
	return append(bounds, len(changes))
}

// encodeSegments is encodeValues, on several goroutines if the codec is zstd. One would limit the write rate.
func (e *encoder) encodeSegments(changes []Change) {
	bounds := findSegmentBounds(changes)
	segmentCount, partCount := len(bounds)-1, 1
	if e.compression == CompressionZstd {
		partCount = min(segmentCount, maxSegmentWorkers)
	}
	getPart := func(number int) []Change {
		return changes[bounds[segmentCount*number/partCount]:bounds[segmentCount*(number+1)/partCount]]
	}
	var workers sync.WaitGroup
	helpers := make([]*encoder, partCount-1)
	for index := range helpers {
		helpers[index] = acquireEncoder(e.compression)
		workers.Go(func() { helpers[index].encodeValues(getPart(index + 1)) })
	}
	e.encodeValues(getPart(0))
	workers.Wait()
	for _, helper := range helpers {
		e.blocks, e.blockTable = append(e.blocks, helper.blocks...), append(e.blockTable, helper.blockTable...)
		e.blockCount += helper.blockCount
		helper.release()
	}
}

func (e *encoder) encodeValues(changes []Change) {
	e.blocks, e.blockTable, e.blockCount = e.blocks[:0], e.blockTable[:0], 0
	e.followsRawBlock = false
	for index := range changes {
		change := &changes[index]
		if !change.Kind.hasValue() {
			continue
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
	start, compression := len(e.blocks), e.compression
	if e.followsRawBlock && compression == CompressionZstd {
		compression = CompressionS2 // which recognizes incompressible bytes several times faster
	}
	e.blocks = compression.appendBlock(e.blocks, content)
	e.followsRawBlock = e.blocks[start] == encodingRaw && len(content) >= minCompressibleBytes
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
