package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// A snapshot is a scan of the live keys that starts at some Raft index and runs
// while writes continue, and the changes in the log since that index. The two are
// interleaved; a change is left out if the scan has yet to read its key.
// Changes are idempotent, so the result is exactly the state at the end.
//
// Format version 1. Numbers are varints, and "bytes" is a length and the content.
//
//	chunk:    version (1 byte) | progress | changes (bytes) | value blocks (bytes) | [omitted hash] | CRC32C of all
//	cursor:   version (1 byte) | Raft index | log index | prefixes | progress | CRC32C of all before it
//	progress: chunk count | phase (1 byte) | next key (bytes) | tail index | tail offset | done bytes | total bytes | state
//
// Package datafile describes the changes and blocks; block offsets are relative
// to the chunk's blocks. A change with a value length but no block length has
// its value omitted: the receiver already holds that version. Only for a receiver of protocol version 2,
// a chunk that omits values ends with the 64-bit XXH3 of their concatenation (bytes).
//
// Only the state of the last chunk has the member list. Every release installs that state alone, and a resumed
// stream always ends with a new last chunk. Senders of protocol version 2 repeat the list in every chunk.
const (
	snapshotVersion = 1

	targetChunkBytes = 1 << 20
	// MaxChunkBytes bounds a chunk, given values of at most 16 MiB.
	MaxChunkBytes = 20 << 20
)

// ErrInvalidSnapshot is wrapped by the errors for a damaged or misplaced chunk or cursor.
var ErrInvalidSnapshot = errors.New("invalid snapshot")

// ErrHeldValuesDiffer is wrapped by the error for a chunk that omits a value which the receiver does not hold,
// or that lacks one of the receiver's request IDs. The two stores then have different histories.
var ErrHeldValuesDiffer = errors.New("the snapshot contradicts the values of this store")

// ErrSnapshotTermBehind is wrapped by the error for a chunk whose term is below that of the receiver's position.
// The two stores then have different histories.
var ErrSnapshotTermBehind = errors.New("the snapshot's term is below the applied term")

type snapshotPhase uint8

const (
	phaseUserKeys snapshotPhase = iota
	phaseSystemKeys
	phaseLogTail
	phaseComplete
)

// progress is where a snapshot stream continues. It has the same meaning at
// every full replica, so any of them can resume the stream.
type progress struct {
	chunkCount uint64
	phase      snapshotPhase
	nextKey    []byte
	// The log tail continues with change tailOffset of the entry after tailIndex.
	tailIndex, tailOffset uint64
	doneBytes, totalBytes int64
	// state is at least as new as every change so far, and has the snapshot's filter.
	state engine.State
}

// hasScanned reports whether the scan has passed the key of change.
func (p *progress) hasScanned(change *record.Change) bool {
	phase := phaseUserKeys
	if change.Kind.IsSystem() {
		phase = phaseSystemKeys
	}
	return p.phase > phase || p.phase == phase && bytes.Compare(change.Key, p.nextKey) < 0
}

func (p *progress) append(buffer []byte) []byte {
	buffer = wire.AppendBytes(append(wire.AppendUint(buffer, p.chunkCount), byte(p.phase)), p.nextKey)
	buffer = wire.AppendUint(wire.AppendUint(buffer, p.tailIndex), p.tailOffset)
	return p.state.Append(wire.AppendInt(wire.AppendInt(buffer, p.doneBytes), p.totalBytes))
}

func readProgress(decoder *wire.Decoder) progress {
	p := progress{
		chunkCount: decoder.ReadUint(), phase: snapshotPhase(decoder.ReadUint8()), nextKey: []byte(decoder.ReadString()),
		tailIndex: decoder.ReadUint(), tailOffset: decoder.ReadUint(), doneBytes: decoder.ReadInt(), totalBytes: decoder.ReadInt(),
		state: engine.ReadState(decoder),
	}
	if p.phase > phaseComplete || p.tailIndex > p.state.RaftIndex {
		decoder.Failf("progress has phase %d and tail index %d at Raft index %d", p.phase, p.tailIndex, p.state.RaftIndex)
	}
	return p
}

// cursor describes the receiver: its applied state, and the stream that it has staged.
type cursor struct {
	raftIndex, logIndex uint64
	prefixes            membership.Prefixes
	progress            progress
}

func (c *cursor) encode() []byte {
	buffer := wire.AppendUint(wire.AppendUint([]byte{snapshotVersion}, c.raftIndex), c.logIndex)
	staged := c.progress
	staged.state.Members = nil // the sender has its own
	return wire.AppendChecksum(staged.append(wire.AppendStrings(buffer, c.prefixes)), 0)
}

// newEmptyCursor describes a store that has applied nothing.
func newEmptyCursor(staged progress) *cursor {
	return &cursor{logIndex: record.InitialLogIndex, prefixes: membership.AllPrefixes, progress: staged}
}

// IsEmptyCursor reports whether data is the cursor of a store that has applied and staged nothing.
func IsEmptyCursor(data []byte) bool { return bytes.Equal(data, newEmptyCursor(progress{}).encode()) }

func decodeCursor(data []byte) (c cursor, err error) {
	if len(data) > 0 {
		err = decodeMessage("cursor", data, func(decoder *wire.Decoder) {
			c = cursor{decoder.ReadUint(), decoder.ReadUint(), decoder.ReadStrings(), readProgress(decoder)}
		})
	}
	return c, err
}

type chunk struct {
	progress progress // after this chunk
	changes  []datafile.Change
	blocks   []byte
	// omittedHash is empty if the chunk has none.
	omittedHash []byte
}

// readValue decompresses the block of change, whose value must not be omitted.
func (c *chunk) readValue(change *datafile.Change) ([]byte, error) {
	location := change.Location.ValueLocation
	content, err := record.DecodeBlock(nil, c.blocks[location.BlockOffset:][:location.BlockLength])
	if err != nil {
		return nil, err
	}
	return location.Slice(content)
}

func isValueOmitted(change *datafile.Change) bool {
	return change.Location.Length > 0 && change.Location.BlockLength == 0
}

func encodeChunk(after *progress, changes, blocks, omittedHash []byte) []byte {
	buffer := after.append(append(make([]byte, 0, len(changes)+len(blocks)+1024), snapshotVersion))
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, changes), blocks)
	if len(omittedHash) > 0 {
		buffer = wire.AppendBytes(buffer, omittedHash)
	}
	return wire.AppendChecksum(buffer, 0)
}

// decodeChunk returns a chunk that aliases data.
func decodeChunk(data []byte) (c chunk, err error) {
	err = decodeMessage("chunk", data, func(decoder *wire.Decoder) {
		c.progress = readProgress(decoder)
		var err error
		if c.changes, err = datafile.DecodeChanges(decoder.ReadBytes()); err != nil {
			decoder.Failf("%v", err)
		}
		c.blocks = decoder.ReadBytes()
		if decoder.Len() > 0 {
			c.omittedHash = decoder.ReadBytes()
		}
		state := &c.progress.state
		if state.LogIndex < record.InitialLogIndex {
			decoder.Failf("state has log index %d", state.LogIndex)
		}
		isSelected := newChangeSelector(state.Filter)
		for index := range c.changes {
			change := &c.changes[index]
			switch {
			case len(change.Key) > engine.MaxKeyBytes:
				decoder.Failf("key of change %d has %d bytes, above the limit of %d", index, len(change.Key), engine.MaxKeyBytes)
			case uint64(change.Location.BlockOffset)+uint64(change.Location.BlockLength) > uint64(len(c.blocks)):
				decoder.Failf("block of change %d exceeds the %d bytes of value blocks", index, len(c.blocks))
			case change.ModIndex > state.LogIndex:
				decoder.Failf("change %d has log index %d, above the snapshot's %d", index, change.ModIndex, state.LogIndex)
			case !isSelected(&change.Change) && !isTermBoundary(&change.Change):
				decoder.Failf("key %q is outside the snapshot's filter", change.Key)
			}
		}
	})
	return c, err
}

// ChunkInfo describes a chunk and the snapshot so far.
type ChunkInfo struct {
	Number uint64 // from 1
	IsLast bool
	// Position and Members are those of the snapshot only in the last chunk.
	Position              Position
	Members               *membership.List
	Filter                Filter
	DoneBytes, TotalBytes int64
	// FoundingIndex and ClusterVersion are 0 unless this chunk sets the results of those methods of Store.
	FoundingIndex  uint64
	ClusterVersion version.Protocol
}

// InspectChunk verifies a chunk without a store, as for a backup.
func InspectChunk(data []byte) (ChunkInfo, error) {
	c, err := decodeChunk(data)
	if err != nil {
		return ChunkInfo{}, err
	}
	p := &c.progress
	stored, err := c.findClusterVersion()
	return ChunkInfo{
		Number: p.chunkCount, IsLast: p.phase == phaseComplete, Position: p.state.Position, Members: p.state.Members,
		Filter: p.state.Filter, DoneBytes: p.doneBytes, TotalBytes: p.totalBytes,
		FoundingIndex: stored.foundingIndex, ClusterVersion: stored.version,
	}, err
}

// newChangeSelector returns a function that reports whether a change affects the state that filter selects.
func newChangeSelector(filter Filter) func(*record.Change) bool {
	prefixes := filter.Prefixes.BuildIndex()
	return func(change *record.Change) bool {
		if change.Kind.IsSystem() {
			return filter.IncludeSystem
		}
		return change.Kind != record.KindEvent && prefixes.ContainsKey(change.Key)
	}
}

func decodeMessage(name string, data []byte, decode func(*wire.Decoder)) error {
	content, ok := wire.StripChecksum(data)
	if !ok || len(content) == 0 {
		return fmt.Errorf("%w: checksum mismatch in a %s of %d bytes", ErrInvalidSnapshot, name, len(data))
	}
	if content[0] != snapshotVersion {
		return fmt.Errorf("%w: %s has format version %d, expected %d", ErrInvalidSnapshot, name, content[0], snapshotVersion)
	}
	decoder := wire.NewDecoder(content[1:])
	decode(decoder)
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("%w: decode %s: %w", ErrInvalidSnapshot, name, err)
	}
	return nil
}
